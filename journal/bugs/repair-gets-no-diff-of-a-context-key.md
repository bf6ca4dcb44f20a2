# A conflict gave no diff of a context key

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** The diff of a stale context key, counter or mailbox was empty.

**Cause.** A repair made diffs only of files.

**Fix.** It uses the refresh's. A listed directory still gets none.

**Test.** `faults/record/repair-gets-no-diff-of-a-context-key.sh`.
