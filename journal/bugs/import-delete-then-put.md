# An import that deleted and put one path lost it

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It committed, with the file gone.
- **Cause.** The gateway dropped the unchanged put before the leader looked for repeats.
- **Fix.** The gateway refuses a path that it has had already.
- **Test.** [faults/clients/import-delete-then-put.sh](../../faults/imports/import-delete-then-put.sh), which fails at 9887434.
