# `git status` failed after a file replaced a folder

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Another run took a file out of a folder, and the agent put a file in the folder's place. `git status` then failed each time with "not a directory".

**Cause.** The repository moved only if a path that the run had changed was newer. The file that had gone was none of those, so the index still had it.

**Fix.** It also moves for the files above or under those paths.

**Test.** `faults/run git/status-fails-in-a-sixth-attempt`.
