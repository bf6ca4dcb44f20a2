# A confined searcher stopped everyone

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It held files that it could not read.
- **Cause.** A search's scope was its whole directory.
- **Fix.** It is narrowed to the tenant's prefixes.
- **Test.** [faults/search/confined-searcher-stops-others.sh](../../faults/search/confined-searcher-stops-others.sh), which fails at 9887434.
