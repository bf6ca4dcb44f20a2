# A busy trunk loses a branch's merge base

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Over 4,096 versions landed during a run. Its merge of a branch from another work tree then brought back a file that the agent had deleted.

**Cause.** The trunk starts again from a newer version, with new ids, and nothing made the old tip its ancestor.

**First fix.** A trunk remembered the commits of those before it. A command whose `HEAD`, or a commit that it names, rests on one of those got a [graft](old-commit-is-no-ancestor.md) that made it a parent of the trunk's oldest commit.
Never starting again would let a long run's trunk grow without bound. Listing the former commits in `.git/shallow` would refuse the merge, but a rebase would then pick the whole old tree. Both were ruled out on paper.

That left `/usr/bin/git` without the graft, and snapshots without the commits.

**Fix.** Each former trunk joins the line of older versions that `.git/info/grafts` has for every git, and that snapshots already hold. So a snapshot needs no new field.
A run from a snapshot drops the former trunks that no reference rests on, which bounds a line of snapshots. One that `retain` has cut is grafted only while a reference rests on it, since `log -p` would die there.

Giving the new trunk's first commit real parents was ruled out on paper. Every `git log` would show the same versions twice, and those parents could never be dropped again.

**Found on the way.** After `/usr/bin/git` had made a commit, `git merge` refused to start, naming directories as local changes. That commit's trees have true ids, the sparse index has made-up ones, and git 2.39 does not look inside. Such directories now join the cone.

**Cost.** One more process for each command, once the trunk has started again.

**Test.** `faults/run git/busy-trunk-loses-a-branchs-merge-base`, and `TestRandomBranchesMergeAfterTheTrunkStartsAgain`.
