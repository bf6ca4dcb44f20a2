# A corrected item moved

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The list read 1, 3, 2.
- **Cause.** It was a removal, and an insertion at the removal's end.
- **Fix.** It is one splice.
- **Test.** [faults/rules/changelog-edited-item-moves.sh](../../faults/merging/changelog-edited-item-moves.sh), which fails at 9887434.
