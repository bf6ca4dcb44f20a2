# Typed writes killed a worker

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One run of 64 MiB did it.
- **Cause.** Garbage doubled what the pool had granted.
- **Fix.** A worker's collector keeps to five eighths of its memory.
- **Test.** [faults/workers/typed-writes-eat-the-worker.sh](../../faults/sandbox/typed-writes-eat-the-worker.sh), which fails at 9887434.
