# An `apply` of eb55a06 took effect twice

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A counter rose by 10.
- **Cause.** It had left no marker.
- **Fix.** For changes that were kept before markers, the history is searched for their apply.
- **Test.** [faults/apply/old-apply-twice.sh](../../faults/upgrades/old-apply-twice.sh), which fails at 9887434.
