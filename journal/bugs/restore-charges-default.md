# A restore was charged to `default`

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its quota then refused every run.
- **Cause.** The restore ran as that tenant.
- **Fix.** It is the operator's own run, which is charged to nobody.
- **Test.** [faults/operator/restore-charges-default.sh](../../faults/backups/restore-charges-default.sh), which fails at 9887434.
