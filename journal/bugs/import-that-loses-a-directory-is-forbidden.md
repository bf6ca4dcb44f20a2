# An import that lost a directory was called forbidden

- **Who found it.** A tester of the ledger, a model that wrote none of the code.
- **How it showed.** It put a file in a directory's place while a run added a file there.
- **Cause.** It did not depend on what the directory held.
- **Fix.** It depends on the whole directory, from the client's base on. A new file in the place of a directory that it needs is a conflict too.
- **Test.** [faults/ledger/import-that-loses-a-directory-is-forbidden.sh](../../faults/ledger/import-that-loses-a-directory-is-forbidden.sh).

The script asked that the import then land by itself, which would delete the winner's file. It now asks for a conflict that names the file, and that the same command lands afterwards.
