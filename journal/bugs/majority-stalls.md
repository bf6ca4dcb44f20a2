# Three sequencers stall with two up

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One is dead, and another has restarted.
- **Cause.** The restarted one cannot tell its disk from an old copy.
- **Fix.** None yet: it is a [known issue](../../docs/known-issues.md).
- **Test.** [faults/ledger/majority-stalls.sh](../../faults/ledger/majority-stalls.sh), which is expected to fail.

No fix is possible: with an old copy, the two could lose a commit.
