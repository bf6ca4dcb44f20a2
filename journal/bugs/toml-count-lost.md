# An increment in TOML was lost

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two runs took 5 to 6.
- **Cause.** Only a bare integer was a count.
- **Fix.** A value that holds a number anywhere is one, in JSON arrays too.
- **Test.** [faults/rules/toml-count-lost.sh](../../faults/merging/toml-count-lost.sh), which fails at 9887434.
