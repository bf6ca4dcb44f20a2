# The mirror's advice undid runs

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** After a forced push from a stale clone, the import that the blocked mirror printed deleted the work of every run pushed before the dropped commit.
- **Cause.** It gave that commit as `--base`, and its tree has all earlier exports.
- **Fix.** It prints `--drop`, which first merges the dropped exports into the revision's tree.
- **On the way.** On paper, adding only people's commits to the older base conflicts for good if one edits a run's new file.
- **Test.** "a forced push from a stale clone" in `TestMirrorCases`.
