# `git checkout -- .` brought back a deleted file, empty

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** In an open branch, a rival deleted a file that the agent had not looked at. `git checkout -- .` died of `SIGBUS`, and left its index locked and an empty file, which landed.

**Cause.** Git restores each file of its index that it finds missing. The worker expected writes only where two trees differ.

**Fix.** Such a deletion under the command's paths now moves the repository first. Under `git stash --keep-index` it cannot move, so the command fails with a message, and the changes are in the stash.
For a deletion that comes while git runs, the mount refuses `checkout` and `restore` any write of a file that is newer than the repository.
That refusal alone stopped the loss, but git still died and left its lock. It still does in that race, which has no test.

A tester of this fix, a model that wrote none of it, found that `git checkout .` and `--pathspec-from-file` still died so. The deletion was looked for only if the command's words were surely paths. Now it is for any word, and a file of pathspecs counts as the root.
Under an alias or `rebase --exec` the repository cannot move either, so the command fails with that message.

**Test.** `faults/run git/restore-revives-a-deleted-file`.
