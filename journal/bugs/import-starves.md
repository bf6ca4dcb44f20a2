# An import starves

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Eight in a row lost.
- **Cause.** It has one attempt, and never reserves.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/reservations/import-starves.sh](../../faults/reservations/import-starves.sh), which is expected to fail.

Not built. Reserving would make an import wait for other commits and overwrite what they did meanwhile, and the manual promises that it does neither.
