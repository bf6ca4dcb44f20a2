# The audit excused too much

- **Found by.** A tester, a model that wrote none of the code, found it by reading 9887434.
- **How it showed.** A run that met its time limit while it waited for its turn was excused by a fault at any time in its life. A busy tenant could be refused for its share whatever it had asked for.
- **Cause.** Neither check looked closer.
- **Fix.** The fault must fall within the run's last time limit, and a tenant that is refused for its share must have been over it.
- **Test.** Two cases of `TestPlantedFaultsAreFound`.

Its rule that a holder must have held back 20 commits disagreed with the leader's for runs with `--reserve`. The rule now holds for every run, and `TestNoRunMayBeKilledForStoppingAFewCommits` checks that.
