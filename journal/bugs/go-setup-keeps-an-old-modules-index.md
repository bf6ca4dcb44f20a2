# A Go step kept the index of an older module

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A module was tagged again with one more file. Checks compiled the old list of files, so a bad change landed and a good one failed.
- **Cause.** A step with other modules started from the former builds, and Go keys its index of a module by path and version (`cmd/go/internal/modindex`).
- **Fix.** A step starts from earlier builds only if the module files are the same. Removing only the index would leave a module's C headers, which no key covers either.
- **Test.** `TestGoStartsAfreshWhenItsModulesChangeOrAreMissing`.
