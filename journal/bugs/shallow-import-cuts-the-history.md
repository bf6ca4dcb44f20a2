# A shallow clone cut the history for good

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** `git log` ended at that clone's edge.
- **Cause.** Its edge was added to the manifest, and nothing ever took one out.
- **Fix.** A commit is an edge only while the stored packs lack one of its parents. A clone that reaches past a shallow clone's edge brings its whole history.
- **Test.** [faults/bridge/shallow-import-cuts-the-history.sh](../../faults/imports/shallow-import-cuts-the-history.sh), and the shallow history in `TestGitCases`.
