# `diff` of kept changes ignored read prefixes

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It showed a file that had become hidden.
- **Cause.** No prefix was applied.
- **Fix.** They are.
- **Test.** [faults/tenants/kept-diff-ignores-read-prefix.sh](../../faults/tenants/kept-diff-ignores-read-prefix.sh), which fails at 9887434.
