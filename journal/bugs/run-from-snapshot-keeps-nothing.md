# A run from a snapshot ended in a conflict and kept nothing

- **Who found it.** A tester of runs' lives, a model that wrote none of the code.
- **How it showed.** A rival changed one of the snapshot's reads while the agent worked, or the repair command failed.
- **Cause.** The branch was thrown away for a rerun, which was then refused.
- **Fix.** The snapshot's reads never stop a run early, and it copies its work before each step that may lose the branch. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/runs/run-from-snapshot-keeps-nothing.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
