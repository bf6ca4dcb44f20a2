# Searches escaped `--max-bytes`

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A tenant with 1 MiB stored 45.
- **Cause.** Their queries were charged to nobody.
- **Fix.** They are charged with the run's output.
- **Test.** [faults/search/searches-escape-max-bytes.sh](../../faults/search/searches-escape-max-bytes.sh), which fails at 9887434.
