# A copy hides a store of another log

- **Who found it.** A tester of the fixes for old disks, a model that wrote none of the code.
- **How it showed.** A sequencer and two stores went back to old disks, and made 700 commits. The third store then returned, was `up`, and served a commit that the history lacks.
- **Cause.** A shard that is far behind merges in a peer's rows, and takes the peer's stamp, before it sees any batch.
- **Fix.** None yet. Checking the next batch first would not do, since the log may be trimmed. The peer would have to remember which terms' stamps it has applied, and how far.
- **Test.** [faults/ledger/copy-hides-a-store-of-another-log.sh](../../faults/ledger/copy-hides-a-store-of-another-log.sh), which is expected to fail.
