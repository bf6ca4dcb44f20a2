# Two runs both added one setting

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** `timeout=5` and `timeout = 60` both landed, and a new setting landed inside a continued value.
- **Cause.** A key was every byte before `=`, and an entry was one line.
- **Fix.** A change also reads and writes the bare name of each setting in its entry. An entry takes in the lines that backslashes or quotes join to it.
- **Test.** [faults/tools/one-setting-merges-twice.sh](../../faults/merging/one-setting-merges-twice.sh), and `TestOneSettingInTwoFormsConflicts`.
