# Replacing an image failed a backup

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** If an image is replaced while a backup runs, the backup copies every file and then fails with 'the cluster has no image part/...'.
- **Cause.** A backup read its images at the head.
- **Fix.** It reads them at its own version. A store now keeps a replaced part until the horizon passes the replacement, where it used to look at the head.
- **Test.** [faults/operator/new-image-fails-a-backup.sh](../../faults/backups/new-image-fails-a-backup.sh), and `TestAReplacedPartStaysUntilTheHorizonPassesItsReplacement`.
