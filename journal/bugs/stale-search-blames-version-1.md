# A stale search blamed version 1

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** That was the first commit.
- **Cause.** An unknown version was raised to 1 to mark the key.
- **Fix.** Unknown stays 0.
- **Test.** [faults/search/stale-search-blames-version-1.sh](../../faults/search/stale-search-blames-version-1.sh), which fails at 9887434.
