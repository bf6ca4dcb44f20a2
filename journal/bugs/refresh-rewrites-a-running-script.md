# A refresh rewrote a running script

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** A rival deleted a comment from the agent's script. After a refresh bash went on at its old offset, found the end, and exited 0. Half of the work committed. A running binary died, and a `while read` loop worked through a list that never was.
- **Cause.** A move gave an open file its new content in the same inode, [so that](../pausing-a-sandbox.md) no descriptor had bytes older than the recorded read.
- **First fix.** The agent was run again if the file was executable. That left out `bash script`, data files, open branches, runs from snapshots and restarts.
- **Fix.** [The holder keeps the old bytes](../held-files.md), and a use of them is owed until a program is told.
- **Tests.** [refresh-rewrites-a-running-script.sh](../../faults/refresh/refresh-rewrites-a-running-script.sh) and [reader-mixes-two-versions.sh](../../faults/refresh/reader-mixes-two-versions.sh).
