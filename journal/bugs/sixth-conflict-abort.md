# A run lost a sixth conflict

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its own change failed a check, and an innocent run was named.
- **Cause.** Any newer version of the file was taken for a merge.
- **Fix.** Only a real merge is blamed, and never under the token.
- **Test.** [faults/ledger/sixth-conflict-abort.sh](../../faults/ledger/sixth-conflict-abort.sh), which fails at 9887434.
