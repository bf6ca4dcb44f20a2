# A diff showed a secret of several lines

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A conflict's diff printed a whole PEM key.

**Cause.** A secret was known only whole, and a diff puts a sign before each line.

**Fix.** Each line of 8 bytes or more is hidden too. That also hides a common line, such as a key's header, wherever it is printed. A shorter line still shows.

**Cost.** A tester of the fix gave a kubeconfig as a secret, and `branch exec` then printed an unrelated file's `kind: ConfigMap` as `***Map`.
Each line is also sought by itself. In one trial on a busy machine, 20 MB of output took 1.5 s and not 0.9 s under a secret of 50 lines, and 9.5 s and not 1.4 s under one of 800.

**Test.** `faults/tenants/diff-shows-a-secret-of-several-lines.sh`.
