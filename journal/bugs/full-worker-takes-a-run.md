# A worker whose disk had just filled took a run

- **Found by.** A model that also wrote the fix, when it ran the tests on two cores.
- **How it showed.** `TestFullDisksBringBackpressureUntilThereIsRoom` failed once. `status` showed one worker's disk as low, and a run still went to it and was aborted by `ENOSPC`, though another worker had room.
- **Cause.** A worker judged new runs by what its last heartbeat had measured. By reading, that one came while the disk was low and not yet full.
- **Fix.** It measures the disk for each run that it is offered.
- **Test.** `TestAWorkerWhoseDiskHasJustFilledTakesNoRun`, which fails without the fix. The first test is unchanged.
