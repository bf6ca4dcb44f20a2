# A refresh rewrote a running script (fixed in part)

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** A rival deleted a comment from the agent's script. After a refresh bash went on at its old offset, found the end, and exited 0. Half of the work committed. A running binary died.
- **Cause.** A move gives an open file its new content in the same inode. That is [on purpose](../pausing-a-sandbox.md): `tail -f` goes on, and no descriptor has bytes that are older than the recorded read.
- **Fix.** If a refresh or repair changes or removes an executable file that is still open or mapped, the agent is run again. In a refresh that counts as an abort.
- **Cost.** The agent is run again even if the program would have come to no harm, or the file is data with an executable bit.
- **Test.** [faults/mount/refresh-rewrites-a-running-script.sh](../../faults/refresh/refresh-rewrites-a-running-script.sh). Its first three cases fail without the fix.

**Still open.** The cases `plain` and `binary` are expected to fail.

- A script with no executable bit looks like any open file. The kernel sends the mount no opens.
- An open branch cannot start again, and a run from a snapshot would come to the same change. Their programs still get the new bytes.
- By our reading, so do those of an agent whose branch starts afresh while it waits for a message.

**Considered, and not built.** An open file could keep its old content, as after `git pull`. But a program that reads its descriptor after the refresh would then commit a result of old bytes, under a read that counts as current.
A descriptor that appends would write to a file with no name. Failing such reads does not help either, since a shell may take an error for the end of its script.
