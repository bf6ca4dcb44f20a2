# A run that gave up after a conflict kept half of its work

- **Who found it.** A tester of features in combination, a model that wrote none of the code.
- **How it showed.** An agent moved a function between two files, lost one of them to a rival, and exited. `apply` landed the other half, so the function was in no file.
- **Cause.** What was kept was the branch as it stood, without the writes that the conflict had dropped.
- **Fix.** The branch keeps a copy of each dropped write, and kept changes have those that were not made again. `diff` shows them, and `apply` conflicts unless `--repair` makes them. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/crossings/failed-repair-keeps-half.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
