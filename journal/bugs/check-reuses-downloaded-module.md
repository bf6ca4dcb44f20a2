# A downloaded module kept another run's header

**Who found it.** A tester of the faults that the project had admitted, a model that wrote none of the code.

**How it showed.** A required build passed on a header that does not compile, and an agent committed output from a dry run's header.

**Cause.** Downloaded modules were taken to include nothing of the workspace's.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there. Agents share no package that has C.

**Test.** `faults/admitted/check-reuses-downloaded-module.sh` and `TestCommandsShareOnlyGoEntriesWhoseKeysCoverTheirInputs`.
