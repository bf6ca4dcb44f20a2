# A backup's name was not synced

- **Found by.** A tester, a model that wrote none of the code, found it by reading 9887434.
- **How it showed.** It was not shown. A power loss just after `backup` could have taken the file's name.
- **Cause.** The folder was not synced after the rename.
- **Fix.** It is.
- **Test.** [faults/clients/backup-name-is-not-synced.sh](../../faults/backups/backup-name-is-not-synced.sh), which traces the calls and fails at 9887434.
