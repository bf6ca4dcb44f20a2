# A diff showed a secret of several lines

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A conflict's diff printed a whole PEM key.

**Cause.** A secret was known only whole, and a diff puts a sign before each line.

**Fix.** Each line of 8 bytes or more is hidden too. That also hides a common line, such as a key's header, wherever it is printed. A shorter line still shows.

**Test.** `faults/tenants/diff-shows-a-secret-of-several-lines.sh`.
