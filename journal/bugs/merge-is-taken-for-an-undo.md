# A merge was taken for an undo (partly open)

**Who found it.** A tester of [the judging of git's writes](../judging-what-git-writes.md), a model that wrote none of it. No release had the bug.

**How it showed.** A run ended `git_undo` after a refresh and a `stash pop`, `merge` or `cherry-pick`. The agent had made the rival's change too, or the rival's had been reverted, or the agent had settled a conflict for its own side.

**Cause.** Every state from before a move was taken to lack the rival's change, though a true merge can end in one.

**Fix.** Such a state is sound if it has the trunk's change since then. So is a file that git reports as a conflict, a side that `show` or `cat-file` prints over it, and the agent's next commit after one that it chose.
That costs two merges by lines before a refusal, which were not timed.

**What failed.** Merging the change in once more, since equal edits conflict under `lines`. It is taken out and put in again instead.
The first fix also refused a state of the agent's that the trunk happened to have had long before.

**Patches and other work trees.** Any diff with the old commit made every later patch suspect, and nothing from another work tree was known to be the agent's.
A diff from the old commit to the present now counts only against `git apply -R` and `patch`, or after a further move.
What `git commit` makes in a work tree that began at the present is sound, until some program has named a commit from before the move, or opened its files.

**Still open.** The agent's own exact removal of a rival's change, by a patch or in another work tree, after git has had the old files.
The worker sees neither a patch nor that work tree, so it cannot tell this from the undoing that it must refuse. The changes are kept for `apply`.

**Test.** `faults/run git/merge-is-taken-for-an-undo`.
