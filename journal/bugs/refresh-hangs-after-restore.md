# A refresh hung after a restore

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A run from a stale snapshot waited in `refresh`, even past its time limit.
- **Cause.** The snapshot named the old cluster's version of each change, and the worker waited for that commit to learn its run.
- **Fix.** A restore takes those versions out, so the report names no version or run. In a snapshot that 0.4 restored, any version past its own is ignored.
- **Test.** `faults/operator/refresh-hangs-after-restore.sh`.
