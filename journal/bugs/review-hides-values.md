# A review hid context keys, increments and messages

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `diff` showed files, and `apply` landed more.
- **Cause.** Only files of kept changes were listed.
- **Fix.** `diff` and the dashboard list every effect. The dashboard also marks characters that hide or move text.
- **Test.** [faults/apply/review-hides-values.sh](../../faults/apply/review-hides-values.sh), which fails at 9887434.
