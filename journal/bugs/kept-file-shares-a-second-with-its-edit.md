# A kept file shares a second with its edit

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it shows.** A run from a snapshot imports a module that was kept in `/tmp`, edits it at the same size, and imports it again. Python runs the old code.

**Cause.** [Kept files now move to the present](snapshot-shows-commits-in-one-second.md), so an edit in the run's first second leaves their whole second as it was.

**Fix.** If any kept file has moved, the program starts in the next second. That costs such a run up to a second.

**Test.** `faults/record/kept-file-shares-a-second-with-its-edit.sh`.
