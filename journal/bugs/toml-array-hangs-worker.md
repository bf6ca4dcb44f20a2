# A long TOML array hung a run

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It outlasted its limit and a kill.
- **Cause.** Its lines were joined in quadratic time.
- **Fix.** They go through a builder.
- **Test.** [faults/rules/toml-array-hangs-worker.sh](../../faults/merging/toml-array-hangs-worker.sh), which fails at 9887434.
