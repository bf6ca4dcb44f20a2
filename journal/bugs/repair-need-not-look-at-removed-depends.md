# A repair did not have to look at a directory that had gone

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** `apply --depends 'api/**' --repair true` landed after a rival had moved `api` away.
- **Cause.** Seeing that a directory is gone pays for what was in it, and the runtime's own lookup counted.
- **Fix.** Only a lookup after the command has been told counts.
- **Test.** `faults/refresh/repair-need-not-look-at-removed-depends.sh`. `TestOnlyAProgramThatWasToldPays` in `branch`.
