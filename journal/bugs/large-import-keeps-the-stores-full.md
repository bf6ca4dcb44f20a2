# A large import keeps the stores full

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** An import of 100 MiB into stores of 100 MiB was still waiting after six minutes, with every disk full.
- **Cause.** Each part is staged by itself, so [the rule for large runs](large-run-keeps-the-stores-full.md) does not count the earlier parts.
- **Fix.** None yet: it is open. The parts could share one `filling`. That was not tried.
- **Test.** `faults/store/large-import-keeps-the-stores-full.sh`, which is expected to fail.
