# Changes for a git host

**The problem.** A code-maintenance service ends each run with a pull request. We tried that as a new user would. `diff` was the only way out for a dry run,
and git refused all of its patch once one file was binary. The author was lost. An import from a partial clone took minutes.

**Patches.** `diff` writes git's binary patches, both sides whole. It does so unasked in a file or a pipe, since that is where a patch is applied.
A file over 8 MiB had a header and no content. The gateway now sends such data in parts of 4 MiB. Raising the limit on a side would not do: kept changes may have
256 MiB, and a message 64. Having the client read large files itself would not do either, because kept ones are in no version.

**A branch for review.** The run's commit needs a parent with exactly the files of its fork.

| option | why not |
| --- | --- |
| Put it on the tip of the exported branch | It would undo later changes to the same files, or need a merge that `apply` already does |
| Move the exported branch up to the fork, and start there | That branch may be past the fork, or squashed around it, and a command for one branch should not move another |
| **Start at the last export before the fork, and write the rest on the new branch** | chosen. An export's commits depend only on the workspace, so the trunk later gets the same ids |

The run's commit has no version's trailers, so importing it is an ordinary pull request.

**Authors.** The author is a field of the receipt, and the tenant stays the committer, whom exports are known by. A trailer in the message would have been lost to the caller's `-m`.
The shim's default name was a setting of the throwaway repository, which outranked `git config --global`. It is now a system setting.
`log` on the socket has five fields for each commit, and released programs count on that, so authors come through a call of their own.

An import that merges lines lands a file that neither side wrote, and its commit named only the pull request. Someone who looked at the tip of the export
could not tell that an agent's work was in it. The trailer `Merged-With` now says so. `Co-authored-by` would have had git hosts credit the agent's author with the pull request.

**Partial clones.** `cat-file` fetches each missing blob by itself. The import now lists what is missing, and fetches the blobs of the changed paths in one request.
`git diff --numstat` would fetch them together too, but would also compare them all.

**Measured** once each, on four cores of a busy machine.

| | 0.3 | now |
| --- | ---: | ---: |
| import of a blobless clone with 2,000 files, from a folder | 178 s | 0.3 s |
| `diff` of a small binary file; of 100 MB of random bytes | no patch | 25 ms; 4.8 s |
| `export --git --run` of the same two | | 0.11 s; 9.2 s |
