# A refresh blamed a stranger after a restore

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** It named a run that had never touched the file.
- **Cause.** As in [refresh-hangs-after-restore](refresh-hangs-after-restore.md).
- **Fix.** The same.
- **Test.** `faults/operator/restored-refresh-blames-a-stranger.sh`.
