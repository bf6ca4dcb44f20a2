# `--depends` forgot the agent's fork

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** After an `--auto-apply` run failed its check, `apply --depends` landed work whose input had changed while the agent ran.
- **Cause.** Changes that an apply keeps had only the apply's fork.
- **Fix.** They also have the snapshot that the agent read. So do those of a run that ended with stale reads unrepaired. If that snapshot is from before a restore, every match counts as changed.
- **Test.** `faults/refresh/depends-forgets-the-agents-fork.sh`.
