# A large import keeps the stores full

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** An import of 100 MiB into stores of 100 MiB was still waiting after six minutes, with every disk full.
- **Cause.** Each part was staged by itself, so [the rule for large runs](large-run-keeps-the-stores-full.md) did not count the earlier parts.
- **Fix.** An import's parts add up what each store has taken, and every request says that sum. The import is aborted with `limit` after 40 s, as a run is. A part that is staged again counts twice.
- **Test.** `faults/store/large-import-keeps-the-stores-full.sh`.
