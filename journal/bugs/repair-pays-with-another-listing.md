# A repair paid for a listing with another

- **Who found it.** A tester of features in combination, a model that wrote none of the code.
- **How it showed.** An agent listed `jobs/open-`, and its repair command listed `jobs/done-`. The stale listing committed.
- **Cause.** Both have one name, and debts were paid by name.
- **Fix.** A branch remembers each prefix. The name is paid for once new listings cover them all.
- **Test.** `faults/crossings/repair-pays-with-another-listing.sh`. `TestOnlyAProgramThatWasToldPays` in `branch`.
