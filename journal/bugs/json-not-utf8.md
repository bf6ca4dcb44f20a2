# A name that is not UTF-8 broke lists in JSON

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They failed with 500.
- **Cause.** Reservations' names and `applied_from` were not checked.
- **Fix.** The first are quoted, and the second is checked as an id.
- **Test.** [faults/clients/json-not-utf8.sh](../../faults/commands/json-not-utf8.sh), which fails at 9887434.
