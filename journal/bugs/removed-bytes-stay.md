# Removed bytes stay on the stores' disks

- **Found by.** It was on the list of known bugs, from a reading of the manual. The script was written later, by a model that also made the fixes.
- **How it showed.** `retain` does not erase a line that a small rewrite removed.
- **Cause.** They are in the base of the file's delta.
- **Fix.** A collection that deletes an older row of the same base first writes the base again, with zeros for what the delta at the horizon skips. Later deltas never use those bytes.
- **Test.** [faults/store/removed-bytes-stay.sh](../../faults/storage/removed-bytes-stay.sh), which fails at 9887434.

On a full disk it keeps that one row, and a later pass tries again. A file whose older rows 9887434 had already collected is erased only after its next change. As with any garbage, the old copy goes when its segment is emptied. A merged file's edits are still kept.
