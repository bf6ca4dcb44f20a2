# A restored snapshot landed half of its edits

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore, a queued run from a stale snapshot ran `git status` and committed one of the snapshot's two files.
- **Cause.** The backup had dropped the other write and left its path owed. Any lookup paid for that.
- **Fix.** Only a program that has been told of a debt can pay it. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/operator/restored-snapshot-lands-half.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
