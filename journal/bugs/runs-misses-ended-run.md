# `runs` missed a run that had just been aborted

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It did so three times of four.
- **Cause.** Stores answered from whatever they had applied.
- **Fix.** They wait for the leader's index.
- **Test.** [faults/clients/runs-misses-ended-run.sh](../../faults/commands/runs-misses-ended-run.sh), which fails at 9887434.
