# Long and wide runs piled up

- **Found by.** A trial of the brief's whole cluster, by a model that wrote none of the code. 16 of 96 long runs and 12 of 92 wide ones landed.
- **Cause.** A run was taken to work in turns if no one pause filled a third of its attempt. A stream of files that outlasts the thought before it qualified, and then held by age, with one logged call for each file and folder. The load model hid that, since it read 256 files at once and compared pauses only with pauses.
- **Fix.** A run works in turns only if pauses fill half its attempt. The model finds pauses by the clock, and by default comes to one file at a time, at the times that the trial showed.
- **What failed.** The finder tried deleting the kind, and never taking a wide run for it. The first made coding agents' p99 a third worse, and the second landed 22 of 96 long runs.
- **What remained.** In the model at the brief's size, long runs still waited 144 s at the median. [a-retry-knows-its-way](../a-retry-knows-its-way.md) goes on from there.
- **Tests.** `TestOnlyPausesMakeAnAttemptStepwise` and `TestLongRunsLandPromptlyFromAMountOnARealNetwork`.
