# A rotation killed a busy worker

**Who found it.** A fixer read that it kills after 11 minutes. A tester of the fixes, a model that wrote none of the code, found that a second rotation kills at once.

**How it showed.** A local `rotate certificates` ignored SIGTERM while it waited for a worker. Once it had been killed and run again, the worker died with its runs and open branches.

**Cause.** It stopped workers as `node stop` does, which heeds no interrupt and ends in SIGKILL. It also sent SIGTERM to a worker that was stopping already, and a second signal ends any node at once.

**Fix.** It signals only a worker that is not stopping, and never kills one. It fails after 11 minutes, or 5 s after an interrupt, so that an idle worker is still started again. A hung worker now needs `node stop --kill`. `node stop` is unchanged: it kills after 11 minutes, or when it is repeated.

**Test.** `faults/operator/rotation-kills-a-busy-worker.sh`. It does not wait out the 11 minutes.
