# A conflict brought back old scratch

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** With a required check, a conflict put `$HOME` back as it was at the last move, and old content was committed.

**Cause.** A check ends the sandbox, and each new one was given the archive that the branch began with. A branch that had none found its folders empty.

**Fix.** The folders are packed before the sandbox ends, and the next supervisor or the repair command gets those. No check does. What does not fit is named. Each such commit now copies the scratch to the worker's disk, which was not measured.

**Test.** `faults/clients/conflict-brings-back-old-scratch.sh` and `TestScratchOutlastsACheckOrIsNamed`.
