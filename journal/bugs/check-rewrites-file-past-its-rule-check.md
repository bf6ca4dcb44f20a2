# A check's writes missed their rule's check

**Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.

**How it showed.** A `--check` rewrote a file so that its rule's check fails, and that landed.

**Cause.** The rules were asked about the agent's changes alone.

**Fix.** They are asked again about what each check changed, and the required check follows any other that changed a file. Checks that still call for each other after four rounds fail the run.

**Test.** `faults/refresh/check-rewrites-file-past-its-rule-check.sh` and `TestWhatACheckWritesPassesTheOtherChecks`.
