# A search of a removed directory was owed for ever

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Each commit exited 6.
- **Cause.** It could not be run again.
- **Fix.** Seeing that the directory is gone pays for it.
- **Test.** [faults/search/search-of-removed-directory-owed.sh](../../faults/search/search-of-removed-directory-owed.sh), which fails at 9887434.
