# A refresh missed a new leader's commits

- **Who found it.** A tester of features in combination, a model that wrote none of the code.
- **How it showed.** After the leader is cut off while runs commit, a refresh made seconds after the cut has healed prints nothing and keeps a file's old content, though the new leader acknowledged a change to it.
- **Cause.** A deposed leader gave a gateway batches that never committed, so it skipped the new leader's at those indexes.
- **Fix.** Lists of changes wait for a majority too, and no refresh rests on them. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/crossings/refresh-misses-the-new-leaders-commits.sh](../../faults/guarantees/refresh-misses-the-new-leaders-commits.sh), and `TestNothingIsAnsweredAheadOfTheLog`.
