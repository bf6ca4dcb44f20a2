# A revert reordered a log

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Restored lines came after newer ones.
- **Cause.** They were appended as if new.
- **Fix.** A revert puts them before what was appended since.
- **Test.** [faults/rules/revert-reorders-log.sh](../../faults/merging/revert-reorders-log.sh), which fails at 9887434.
