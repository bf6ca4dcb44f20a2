# A glob's braces took 1.6 GB

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The refusal came afterwards.
- **Cause.** Expanding is quadratic in its length.
- **Fix.** A glob may have 4 KiB.
- **Test.** [faults/search/glob-braces-eat-the-worker.sh](../../faults/search/glob-braces-eat-the-worker.sh), which fails at 9887434.
