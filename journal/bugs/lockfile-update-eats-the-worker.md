# A lockfile took a worker's memory

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** 400 KB took 2 GB.
- **Cause.** An edit's names were measured only once all were made.
- **Fix.** They are counted as they are made, and past a bound the file is replaced.
- **Test.** [faults/lockfiles/lockfile-update-eats-the-worker.sh](../../faults/merging/lockfile-update-eats-the-worker.sh), which fails at 9887434.
