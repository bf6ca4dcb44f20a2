# A merge was taken for an undo (partly open)

**Who found it.** A tester of [the judging of git's writes](../judging-what-git-writes.md), a model that wrote none of it. No release had the bug.

**How it showed.** A run ended `git_undo` after a refresh and a `stash pop`, `merge` or `cherry-pick`. The agent had made the rival's change too, or the rival's had been reverted, or the agent had settled a conflict for its own side.

**Cause.** Every state from before a move was taken to lack the rival's change, though a true merge can end in one.

**Fix.** Such a state is sound if it has the trunk's change since then. So is a file that git reports as a conflict, a side that `show` or `cat-file` prints over it, and the agent's next commit after one that it chose.
That costs two merges by lines before a refusal, which were not timed.

**What failed.** Merging the change in once more, since equal edits conflict under `lines`. It is taken out and put in again instead.
The first fix also refused a state of the agent's that the trunk happened to have had long before.

Trusting a diff from the old commit to the present, and commits in a work tree that began at the present, [let true undoing land](unnamed-past-undoes-rivals.md). That was undone.

**Still open.** A patch of the agent's own that exactly removes a rival's change, once git has printed a diff with the old commit or a work tree has been left behind. Likewise a commit from another work tree that removes or moves a rival's new file.
The worker sees neither a patch nor that work tree, so it cannot tell these from the undoing that it must refuse. The changes are kept for `apply`.

**Test.** `faults/run git/merge-is-taken-for-an-undo`.
