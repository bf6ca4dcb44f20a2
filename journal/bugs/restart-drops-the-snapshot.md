# A restart dropped the snapshot

- **Who found it.** A tester of runs' lives, a model that wrote none of the code.
- **How it showed.** A run from a snapshot lost a conflict through `submit_or_restart`, and committed without the snapshot's changes. Its family then counted as landed.
- **Cause.** That call, and an open branch that is `restarted`, emptied the branch and restored nothing.
- **Fix.** Both load the snapshot as a new session does. A repair command that calls `submit_or_restart` has the agent run again, since a fresh branch would lack the agent's work.
- **Test.** `faults/runs/restart-drops-the-snapshot.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
