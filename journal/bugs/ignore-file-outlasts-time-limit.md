# A large ignore file outlasted a run

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The worker computed on after a kill.
- **Cause.** The loops never looked at their context.
- **Fix.** They do, for each path.
- **Test.** [faults/search/ignore-file-outlasts-time-limit.sh](../../faults/search/ignore-file-outlasts-time-limit.sh), which fails at 9887434.

That time is still charged to nobody.
