# A copy hides a store of another log

- **Who found it.** A tester of the fixes for old disks, a model that wrote none of the code.
- **How it showed.** A sequencer and two stores went back to old disks, and made 700 commits. The third store then returned, was `up`, and served a commit that the history lacks.
- **Cause.** A shard that is far behind merges in a peer's rows, and takes the peer's stamp, before it sees any batch.
- **Fix.** A shard's position lists the last 32 leaders' terms that it has applied. A copy is refused, and the shard has diverged, if the peer had another term at the shard's index. Checking the next batch first would not do, since the log may be trimmed. [A later fix](copy-is-unchecked-after-32-terms.md) covers the earlier terms.
- **Test.** `faults/ledger/copy-hides-a-store-of-another-log.sh` and `TestAShardIsCopiedOnlyFromAPeerWithItsLog`. The script took 233 s on a busy machine while it started a client for each commit, so it makes them on one connection. It also killed its last client after 30 s, just when that gives up and prints the reason, and so failed 2 of 5 runs.
