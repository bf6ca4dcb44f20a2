# A backup replaced a pipe or a link

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `backup` to a named pipe or a symbolic link said "saved". The reader or the target got nothing.

**Cause.** It renamed its file over whatever had the name.

**Fix.** It follows links, and refuses what is not a regular file.

**Test.** `faults/operator/backup-replaces-a-pipe-or-link.sh`.
