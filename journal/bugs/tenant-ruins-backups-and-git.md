# A tenant could stop backups and everybody's git

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** One byte of junk as the history's manifest did it, and no command undid it.
- **Cause.** Any tenant that may write every path could put any value under the history's keys.
- **Fix.** Only the operator may. Runs, imports and backups take a damaged history for none, and `--no-history` removes one. See [the design](../guarding-the-imported-history.md).
- **Test.** [faults/bridge/tenant-ruins-backups-and-git.sh](../../faults/backups/tenant-ruins-backups-and-git.sh), and `TestADamagedHistoryIsKnownForOne`.
