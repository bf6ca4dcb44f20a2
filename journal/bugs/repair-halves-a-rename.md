# A repair kept half of a rename

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After `mv a b` and a rival's change to `b`, the content was nowhere.
- **Cause.** Each path was repaired alone.
- **Fix.** Entries remember the other ends of their renames, and a repair drops and owes all of them.
- **Test.** [faults/branch/repair-halves-a-rename.sh](../../faults/refresh/repair-halves-a-rename.sh), which fails at 9887434.
