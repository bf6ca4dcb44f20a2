# A merged pnpm lockfile had its sections out of order

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** pnpm rewrote it.
- **Cause.** The order was that of older versions of the format.
- **Fix.** In version 9 an importer's sections are sorted by name, as pnpm 10 writes them.
- **Test.** The case "an importer's new sections are sorted by name" of `TestCases`.
