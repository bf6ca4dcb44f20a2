# `$BRANCHYARD_STALE` was cut in silence

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** A repair that followed the list, and then read the whole folder, committed stale outputs.
- **Cause.** The list ended at 64 KiB, since Linux bounds a variable.
- **Fix.** With a longer list the repair command does not run, and the agent is run again, with a line that says why. The cost: that also goes for a command which would have read its standard input. An `apply` has no agent to run again, so it aborts and the dry run keeps its changes.
- **Test.** [faults/tools/stale-list-is-cut-in-silence.sh](../../faults/refresh/stale-list-is-cut-in-silence.sh).
