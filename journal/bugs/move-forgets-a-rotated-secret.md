# A move forgot a secret that had been replaced

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** After a rotation and a move, the branch's old key showed in its output and landed in its message.
- **Cause.** The values that a run had known were its worker's alone.
- **Fix.** A move carries them, from memory to memory. A restart from a snapshot still knows only the current ones, since a snapshot is stored.
- **Test.** `TestABranchThatMovesStillHidesASecretThatWasReplaced`.
- **Open.** `faults/security/snapshot-forgets-a-replaced-secret.sh`. The cluster could keep replaced values for as long as a run or snapshot is older than the change. That is not built.
