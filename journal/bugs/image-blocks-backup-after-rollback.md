# An image kept a cluster whose log had gone back from being backed up

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a sequencer comes back on an old disk, where backup is the documented way out, backup fails altogether if the cluster has any image.
- **Cause.** A backup read its images at the head.
- **Fix.** It reads them at its own version. A store now keeps a replaced part until the horizon passes the replacement, where it used to look at the head.
- **Test.** [faults/operator/image-blocks-backup-after-rollback.sh](../../faults/backups/image-blocks-backup-after-rollback.sh), and `TestAReplacedPartStaysUntilTheHorizonPassesItsReplacement`.
