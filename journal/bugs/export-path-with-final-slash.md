# `ExportDir` kept the directory in its names

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it in a test.
- **How it showed.** With the path `src/`, files went to `src/x` in place of `x`.
- **Cause.** The slash was doubled before the prefix was cut.
- **Fix.** It is dropped first.
- **Test.** `TestExportTakesADirectoryWithAFinalSlash`, which fails without the fix.
