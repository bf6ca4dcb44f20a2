# A busy trunk loses a branch's merge base (open)

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Over 4,096 versions landed during a run. Its merge of a branch from another work tree then brought back a file that the agent had deleted.

**Cause.** The trunk starts again from a newer version, with new ids, and nothing makes the old tip its ancestor.

**Fix.** None was built, for lack of time. The old tip could be [grafted](old-commit-is-no-ancestor.md) under the new trunk, but snapshots would have to hold the old trunk, and `retain` keep its files.
Never starting again would let a long run's trunk grow without bound.

**Test.** `faults/run git/busy-trunk-loses-a-branchs-merge-base`, which is expected to fail.
