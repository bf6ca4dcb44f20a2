# A full joiner blocked repair

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Four shards stayed at two replicas.
- **Cause.** A joiner was given up only if it was dead or draining.
- **Fix.** One whose disk is low is too.
- **Test.** [faults/store/full-joiner-blocks-repair.sh](../../faults/storage/full-joiner-blocks-repair.sh), which fails at 9887434.
