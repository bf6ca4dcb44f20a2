# eb55a06's `node remove` does not return

- **Found by.** A model that tested the upgrade found it by reading, before 9887434.
- **How it showed.** It waits for ever to change a new group of sequencers.
- **Cause.** A change must now name the membership that it changes, and the old program does not.
- **Fix.** It lies in the binary of release 0.1, so [the upgrade steps](../../CHANGELOG.md#upgrading-from-01) avoid it.
- **Test.** faults/operator/old-node-remove-hangs.sh at commit b275c58. It went when a rolling upgrade from 0.1 ceased to be offered.

Taking a change that names none would let a late copy undo a newer change.
