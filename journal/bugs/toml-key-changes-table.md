# A key landed in another `[[array]]` table

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `test = false` moved from one binary to another.
- **Cause.** Such tables were told apart by position.
- **Fix.** Any change within one conflicts with all others.
- **Test.** [faults/rules/toml-key-changes-table.sh](../../faults/merging/toml-key-changes-table.sh), which fails at 9887434.
