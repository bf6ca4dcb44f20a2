# Large files escaped a search's limit

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A result had 770 MiB.
- **Cause.** Only the stores' pages were counted.
- **Fix.** The worker's own hits are too.
- **Test.** [faults/search/large-files-escape-result-limit.sh](../../faults/search/large-files-escape-result-limit.sh), which fails at 9887434.
