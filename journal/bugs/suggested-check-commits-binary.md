# The suggested check committed a binary

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A one-line change landed 1.8 MB.
- **Cause.** `go build ./...` writes a lone command.
- **Fix.** It builds with `-o /dev/null`.
- **Test.** [faults/lockfiles/suggested-check-commits-binary.sh](../../faults/merging/suggested-check-commits-binary.sh), which fails at 9887434.
