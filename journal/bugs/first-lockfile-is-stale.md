# A project's first lockfile landed stale

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `uv lock --locked` refused it.
- **Cause.** Creating a file did not make the run's other reads strict.
- **Fix.** It does.
- **Test.** [faults/lockfiles/first-lockfile-is-stale.sh](../../faults/merging/first-lockfile-is-stale.sh), which fails at 9887434.
