# Runs that fill the stores together are all aborted

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** Two runs staged 70 MiB each at once, on a store of 100. Both were aborted with `limit`, and their changes were lost.
- **Cause.** [The rule for large runs](large-run-keeps-the-stores-full.md) blamed every run that had staged more than the disk's margin.
- **Fix.** A store blames only the one that has staged most. The next one's 40 s start once that has gone. Three replicas may each pick another run, so a store blames one more for every 80 s in which none goes.
- **Cost.** If no run fits, they now end about 45 s apart, and new runs are refused for that much longer.
- **Not covered.** A run that had staged less than the margin was never blamed, until [a later fix](small-commits-fill-a-store-for-good.md).
- **Test.** `faults/store/runs-that-fill-the-stores-together.sh` and `TestCommitsThatFillADiskTogetherAreBlamedInTurn`.
