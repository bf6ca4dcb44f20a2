# A busy trunk loses a branch's merge base (partly fixed)

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Over 4,096 versions landed during a run. Its merge of a branch from another work tree then brought back a file that the agent had deleted.

**Cause.** The trunk starts again from a newer version, with new ids, and nothing made the old tip its ancestor.

**Fix.** A trunk remembers the commits of those before it. A command whose `HEAD`, or a commit that it names, rests on one of those gets a [graft](old-commit-is-no-ancestor.md) that makes it a parent of the trunk's oldest commit.
Never starting again would let a long run's trunk grow without bound. Listing the former commits in `.git/shallow` would refuse the merge, but a rebase would then pick the whole old tree. Both were ruled out on paper.

**Still open.** `/usr/bin/git` gets no such graft, and a snapshot does not hold the former commits, so there the merge is refused as unrelated.
The graft cannot go into `.git/info/grafts` until snapshots hold them, or every `git log` in a run from one would fail.

**Cost.** One more process for each command, once the trunk has started again.

**Test.** `faults/run git/busy-trunk-loses-a-branchs-merge-base`. Its cases `direct` and `snapshot` are expected to fail.
