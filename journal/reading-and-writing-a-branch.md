# Reading and writing an open branch's files

**Problem.** The only way to read a file was `exec cat`, whose output is masked. The manual's own loop then committed `***` wherever a file had a secret's value.

| option | result |
| --- | --- |
| a flag on `exec` that turns masking off | any command could then print the environment |
| new calls that the worker answers from the branch | needs a second copy of all that makes `exec` safe to repeat and to move. A typed write does not merge as a rewrite does, and holds the file in the worker's memory |
| **a command of the runtime's own, through the mount** | is recorded, merged, repeated and moved exactly as `cat` is, by the same code |

**Chosen:** the last. It gets no secrets in its environment and follows no link out of the workspace, so it shows nothing that `cat` of a commit would not. Its output goes to the caller and not to the log.

A write first takes all of its input into scratch space, so a lost caller leaves the file as it was. At first it then wrote in place, since a kill would have left a temporary file to land.
But [a torn file landed](bugs/torn-write-lands.md). So it now fills a file whose name is always scratch, and renames that. The branch needs room for both versions meanwhile.
Refusing to commit after a failed write was the other way, which a snapshot or an `apply` would have gone round. A kill still waits 4 s for a write that has all its input, so that little is left behind.

Masking itself stays, and now says so: in `exec`'s reply, and in the receipt for `run` and `logs`.

A long read was paced as a flood of output is. Without that, 200 MiB took 5.5 to 6.8 s, against 9.2 to 11.2, in turns on a busy machine. Answering only with whole windows gained nothing (7.6 to 8.4 s, against 8.0 to 8.3).
