# Picking a reverted run again was dropped

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** A person picked a reverted run's commit onto the newest export. The import exited 0 with no files, and a mirror took the pick off the host.
- **Cause.** A rewritten commit on any export counted as its version if it had that version's files, and so became the base.
- **Fix.** One whose parent is a later version is a new change.
- **Test.** "a reverted run that is picked again" in `TestImportsProveWhatTheyLand`.
