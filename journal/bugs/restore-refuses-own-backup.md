# `restore` refused a good backup

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Many submodule notes, or a huge counter, passed the limits of one commit.
- **Cause.** Both were packed into one commit.
- **Fix.** Notes past one batch go with the other values, and a counter's increments are split.
- **Test.** [faults/operator/restore-refuses-own-backup.sh](../../faults/backups/restore-refuses-own-backup.sh), which fails at 9887434.
