# A bad sector was never healed

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The store stayed `up`.
- **Cause.** Only wrong bytes counted as damage.
- **Fix.** Rows that fail twice with `EIO` are damage.
- **Test.** [faults/disks/bad-sector-never-healed.sh](../../faults/storage/bad-sector-never-healed.sh), which fails at 9887434.

A sequencer with such a sector in its log still exits at each start, by the tester's account.
