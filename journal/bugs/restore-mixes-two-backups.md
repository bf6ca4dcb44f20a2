# A restore mixed two backups

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A `backup` replaced the file during its restore, which exited 0 with the old files and the new counters.

**Cause.** Each pass opened the path again, [as for a pipe](restore-from-a-pipe-restores-nothing.md).

**Fix.** The same. A file that is renamed over goes on being read, and one that is overwritten in place fails the restore.

**Test.** `faults/operator/restore-mixes-two-backups.sh`.
