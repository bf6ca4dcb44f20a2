# A failed merge could be applied unchecked

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The receipt advised applying it.
- **Cause.** An `apply` that failed a rule's check kept the merged files.
- **Fix.** It keeps nothing.
- **Test.** [faults/apply/apply-skips-rule-check.sh](../../faults/checks/apply-skips-rule-check.sh), which fails at 9887434.
