# A reserved tree parked another tenant for good

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** None of four commits landed in 30 s.
- **Cause.** A share is a part of what lands, so lag cannot see a holder that stops everything.
- **Fix.** A holder with `--reserve` has a second to stop a sixth of another tenant's demand.
- **Test.** [faults/reservations/reserved-tree-parks-others.sh](../../faults/reservations/reserved-tree-parks-others.sh), which fails at 9887434.

The reviewer's patch gave a test three seconds in place of two. The deadline was kept, and a tenant with many commits stopped no longer waits for its lag to build up. Three assertions that encoded the old behaviour were reversed.
