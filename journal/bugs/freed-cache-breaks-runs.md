# Removing caches broke runs

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Nothing could be made in `/cache`.
- **Cause.** Pooled sandboxes had the deleted folder mounted.
- **Fix.** One whose folder has been replaced is not reused.
- **Test.** [faults/workers/freed-cache-breaks-runs.sh](../../faults/sandbox/freed-cache-breaks-runs.sh), which fails at 9887434.
