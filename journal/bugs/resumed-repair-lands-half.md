# A resumed repair landed half of the work

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** With `--resume`, the worker was lost after the repair command had taken a snapshot. The agent started on that, found its work done, and committed.
- **Cause.** The snapshot did not say that a repair was under way.
- **Fix.** It has all that the repair command was told, as not yet delivered. So the command is run again on it, unless the agent refreshes.
- **Test.** `faults/clients/resumed-repair-lands-half.sh`.
