# A kept file shares a second with its edit (open)

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it shows.** A run from a snapshot imports a module that was kept in `/tmp`, edits it at the same size, and imports it again. Python runs the old code.

**Cause.** [Kept files now move to the present](snapshot-shows-commits-in-one-second.md), so an edit in the run's first second leaves their whole second as it was.

**Why it is open.** No fix has been tried. The earlier fix stays: any file that has just been written in `/tmp` behaves so, and the bug before it lasted as long as the snapshot.

**Test.** `faults/record/kept-file-shares-a-second-with-its-edit.sh`. It is marked `race`, since a busy machine may miss that second.
