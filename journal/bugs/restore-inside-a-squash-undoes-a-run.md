# A restore inside a squash undid a run

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A backup was taken between two runs that were pushed as one commit. After the restore, the mirror undid the second run's deletion.
- **Cause.** The base was the export before both, so the first run's change counted as the workspace's own.
- **Fix.** The restored files are merged into the base. If they are no longer kept, the import is refused.
- **Test.** "a restore inside a squash" in `TestMirrorCases`.
