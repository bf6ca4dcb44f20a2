# A worker that could only answer hung its runs

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Nobody restarted them.
- **Cause.** The gateway waited while pings were answered.
- **Fix.** It drops its calls to a worker that is given up.
- **Test.** [faults/workers/one-way-cut-worker-hangs-runs.sh](../../faults/operations/one-way-cut-worker-hangs-runs.sh), which fails at 9887434.
