# Followers that were cut off from each other were `up`

- **Who found it.** The model that wrote [what `up` means](../what-up-means.md), which listed it as not covered.
- **How it showed.** Every node was `up`, though the loss of the leader would have left no majority.
- **Cause.** Only the leader's links were watched.
- **Fix.** Followers already send each other a message ten times a second. Each now reports whom it does not hear, and is `stalled` after 10 s if that one is sound.
- **Test.** `faults/health/cut-between-followers-is-up.sh` and `TestFollowersThatAreCutOffFromEachOtherAreStalled`.
