# A second drain hung

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its shards had nowhere to go.
- **Cause.** Both counted on one free store.
- **Fix.** A shard needs one for each replica that is leaving.
- **Test.** [faults/operator/drain-two-stores-hangs.sh](../../faults/operations/drain-two-stores-hangs.sh), which fails at 9887434.
