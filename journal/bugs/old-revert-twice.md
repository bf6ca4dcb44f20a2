# A `revert` of eb55a06 takes effect twice

- **Found by.** It was on the list of known bugs, from a reading of the manual. The script was written later, by a model that also made the fixes.
- **How it showed.** A counter ends at -5.
- **Cause.** It left no marker, and nothing tells a commit that such a revert may have undone.
- **Fix.** A revert looks through the summaries of the commits after its target, and follows reverts of reverts. It stops at the first record that is known to come from a time with markers, which new leaders say in each.
- **Test.** [faults/apply/old-revert-twice.sh](../../faults/upgrades/old-revert-twice.sh), which fails at 9887434.

I first thought that nothing told such a revert, and overlooked the summary. One that an old worker makes under a new leader, during the upgrade itself, is still not seen. `--all-of` of eb55a06 is handled by the same code, and has no test.
