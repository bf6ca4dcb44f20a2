# `node remove` killed a command in an open branch

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** No other worker could take an idle branch at first. A command began in it, and was killed 5 s after another worker started.
- **Cause.** [An earlier fix](remove-waits-for-an-idle-branch.md) waited for the branch to be idle only before the first offer.
- **Fix.** Until the worker is told to stop, each move begins under the same lock that finds the branch idle. SIGTERM also starts the tries afresh, since those of a long drain may be a minute apart.
- **Test.** `faults/operator/remove-cuts-a-later-command-short.sh`.
