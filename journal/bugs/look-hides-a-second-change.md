# A look hid a second change

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** After a conflict a file changed again. `ls -l` and a refresh showed nothing, and work on the first change landed.

**Cause.** The look paid the debt, and the refresh forgot it.

**Fix.** A look that is given no content pays only for the change that was reported.

**Test.** `faults/record/look-hides-a-second-change.sh`.
