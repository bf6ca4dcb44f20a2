# An open branch could never commit

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It owed a file in a directory that was gone.
- **Cause.** Only a lookup of that very path paid.
- **Fix.** Seeing that a directory is gone pays for all under it.
- **Test.** [faults/clients/branch-never-commits.sh](../../faults/agents/branch-never-commits.sh), which fails at 9887434.
