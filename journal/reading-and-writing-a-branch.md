# Reading and writing an open branch's files

**Problem.** The only way to read a file was `exec cat`, whose output is masked. The manual's own loop then committed `***` wherever a file had a secret's value.

| option | result |
| --- | --- |
| a flag on `exec` that turns masking off | any command could then print the environment |
| new calls that the worker answers from the branch | needs a second copy of all that makes `exec` safe to repeat and to move. A typed write does not merge as a rewrite does, and holds the file in the worker's memory |
| **a command of the runtime's own, through the mount** | is recorded, merged, repeated and moved exactly as `cat` is, by the same code |

**Chosen:** the last. It gets no secrets in its environment and follows no link out of the workspace, so it shows nothing that `cat` of a commit would not. Its output goes to the caller and not to the log.

A write first takes all of its input into scratch space, so a lost caller leaves the file as it was. It then writes in place. A temporary file and a rename would be atomic, but a kill would leave
that file to land. A kill waits 4 s for a write that has all its input. Only a longer copy, a full branch or a move can tear the file, and the caller then gets an error.

Masking itself stays, and now says so: in `exec`'s reply, and in the receipt for `run` and `logs`.
