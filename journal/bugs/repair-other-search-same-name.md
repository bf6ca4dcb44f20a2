# Another search paid for a stale one

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Running the `*.go` search settled the stale `*.py` one.
- **Cause.** Searches were owed by a name that had only the pattern and directory.
- **Fix.** They are owed by their whole query, and the name shows the globs.
- **Test.** [faults/search/repair-other-search-same-name.sh](../../faults/search/repair-other-search-same-name.sh), which fails at 9887434.
