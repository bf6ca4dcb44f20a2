# Two removals barred the last two workers

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** No run could start.
- **Cause.** The check was outside any lock.
- **Fix.** The leader refuses to drain the last worker or gateway.
- **Test.** [faults/workers/two-removes-damage-the-folder.sh](../../faults/operations/two-removes-damage-the-folder.sh), which fails at 9887434.
