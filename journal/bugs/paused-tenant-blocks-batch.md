# A paused tenant blocked another's reader

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It waited with no limit.
- **Cause.** A paused run kept its intent while it extended a reservation.
- **Fix.** It is suspended, as in a commit.
- **Test.** [faults/ledger/paused-tenant-blocks-batch.sh](../../faults/ledger/paused-tenant-blocks-batch.sh), which fails at 9887434.
