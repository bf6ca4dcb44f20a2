# A restore from a pipe restored nothing

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `restore <(cat FILE)` reported the backup's files and exited 0. The cluster was empty.

**Cause.** Each pass opened the path again. The check drained the pipe, and later passes took no input for an empty archive.

**Fix.** The file is opened once. Anything but a regular file is refused, since copying it would leave a decrypted backup on a disk unasked. Each pass must have the first one's digest.

**Test.** `faults/operator/restore-from-a-pipe-restores-nothing.sh`.
