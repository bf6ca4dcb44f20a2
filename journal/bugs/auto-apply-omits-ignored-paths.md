# `--auto-apply` named no ignored files

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A new file that `.gitignore` ignores vanished, and the receipt did not name it.

**Cause.** The receipt took the names from the second step's branch alone.

**Fix.** It has those of both steps, and a restart keeps them.

**Test.** `faults/record/auto-apply-omits-ignored-paths.sh`.
