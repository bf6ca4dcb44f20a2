# A branch that moved without `.git` landed git's undo

**Who found it.** A model that read the code. A tester of the fixes to git, a model that wrote none of it, showed it.

**How it showed.** `/usr/bin/git reset --hard` took back a rival's commit in an open branch. Its worker stopped, and `.git` was too large to move. The branch then committed, and the rival's line was lost.

**Cause.** The list of undone files was saved only as part of the repository.

**Fix.** `SavedRun.undone` keeps that list when the repository is dropped for its size, for a secret or for a tenant's narrower prefixes. Only the first has a test. A backup still drops the list, which nobody has shown to matter.
Refusing the move was ruled out on paper, since the branch would then be lost with its worker.

**Cost.** Such a file counts as undone until it is unchanged again. An agent that mends it and also edits it ends `git_undo`, and its run must be applied.

**Test.** `faults/run git/large-move-forgets-an-undo`.
