# Long runs were killed for a flood

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They had cost nobody a share.
- **Cause.** Commits that could have landed were counted as owed, on top of those that did.
- **Fix.** Shares divide only what was delivered.
- **Test.** [faults/shares/long-runs-killed-beside-flood.sh](../../faults/tenants/long-runs-killed-beside-flood.sh), which fails at 9887434.
