# A deep import grew three sequencers to 116 GB

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The entry could not be replicated, and was offered to each new leader.
- **Cause.** The same unbounded directories, and Raft's probes each queued another copy of the entry.
- **Fix.** The limit on directories, and one copy of a large append under way to each peer.
- **Test.** [faults/ledger/deep-import-stops-cluster.sh](../../faults/ledger/deep-import-stops-cluster.sh), which fails at 9887434.
