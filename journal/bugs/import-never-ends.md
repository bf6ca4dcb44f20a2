# An import over a link that kept breaking never ended

- **Who found it.** A tester of the limits that the journal admits, a model that wrote none of the code.
- **How it showed.** It sent every file again each time, for ever.
- **Cause.** Each try that had been served for a while renewed the client's patience.
- **Fix.** It gives up once five tries have broken off, over longer than the patience, and says so.
- **Test.** [faults/admitted/import-never-ends.sh](../../faults/imports/import-never-ends.sh).

It still starts each try from nothing. Staged bodies belong to one serial, so keeping them would need a change in the stores.
