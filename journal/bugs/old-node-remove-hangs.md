# eb55a06's `node remove` does not return

- **Found by.** A model that tested the upgrade found it by reading, before 9887434.
- **How it showed.** It waits for ever to change a new group of sequencers.
- **Cause.** A change must now name the membership that it changes, and the old program does not.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/operator/old-node-remove-hangs.sh](../../faults/operator/old-node-remove-hangs.sh), which is expected to fail.

Taking a change that names none would let a late copy undo a newer change.
