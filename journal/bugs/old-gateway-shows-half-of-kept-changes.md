# A gateway of 0.4 showed half of some kept changes

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `diff` left out the file that had lost a conflict, and exited 0.

**Cause.** [As for a backup](mixed-backup-makes-a-snapshot-undo-a-rival.md).

**Fix.** The same: that gateway now fails the call.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
