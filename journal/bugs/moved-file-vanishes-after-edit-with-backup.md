# A moved file vanished after `sed -i.bak`

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** A tracked file that `.gitignore` matches was lost when a run renamed its folder and then edited it with a backup.
- **Cause.** The mark that spared it went with the old content to the backup, and was cleared at the path.
- **Fix.** The path keeps its lineage, so what takes the file's place lands. So does a file that is removed and made again, as by `install`. See [what-is-scratch](../what-is-scratch.md).
- **Test.** [faults/mount/moved-file-vanishes-after-edit-with-backup.sh](../../faults/backups/moved-file-vanishes-after-edit-with-backup.sh), and `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
