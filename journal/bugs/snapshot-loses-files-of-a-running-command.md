# A snapshot lost the files of a running command

**Who found it.** A tester, a model that wrote none of the code.

**How it showed.** A command moved files from the workspace to `$HOME` during `snapshot --keep`. Some were in neither place in the snapshot.

**Cause.** The folders were packed before the branch was saved, with the sandbox running.

**Fix.** [The other processes are paused](../a-snapshot-of-one-moment.md).

**Test.** `faults/snapshots/snapshot-loses-files-of-a-running-command.sh`, and `snapshots-beside-moves-and-commits.sh` for the pause itself.
