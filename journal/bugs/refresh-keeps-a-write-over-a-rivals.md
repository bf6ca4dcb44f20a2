# A refresh kept a write that rested on a stale read

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A run from a restored snapshot wrote a file from its old copy. Its refresh reported the rival's change but dropped nothing, so the write replaced that change.

**Cause.** A backup moves the branch past the change, and leaves a debt. Telling of the debt dropped only writes from before the backup.

**Fix.** Whatever tells of a debt first drops what was written at its file or context key meanwhile. The first fix did so only for repairs, and the tester then showed the refresh.

**Test.** `faults/record/refresh-keeps-a-write-over-a-rivals.sh`.
