# A range from before a refresh undid other runs' commits

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** After a refresh, `git revert $base..HEAD` reverted a rival's commit too, and the run landed. So did a scripted `rebase -i $base`,
`commit-tree` of an old tree on the new head, a checkout of old files or an `update-ref` in another work tree, and `--work-tree=/workspace` from outside.
The first three lost nothing in 0.4.

**Cause.** Only a single commit that a command goes to was judged, and only in `/workspace`.

**Fix.** The sandbox's git names pairs of commits, whose difference the command may take back. The worker refuses a pair that has other runs' commits in between,
if they changed a file that the command reaches. This replaces the rule for a soft reset in another work tree. It also refuses a `rebase -i $base` that would have dropped nothing.

No word tells the worker where `/usr/bin/git`, `update-ref --stdin` or an index file of the agent's own goes. So [what git writes is judged too](../judging-what-git-writes.md), and such a run ends `git_undo` with its changes kept.

**Test.** `faults/run imports/old-base-undoes-rivals`, `git/unseen-git-undoes-rivals`, and `TestGitKeepsBothSidesOverARefresh` for what must still work.
