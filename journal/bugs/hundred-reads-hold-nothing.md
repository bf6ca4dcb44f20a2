# A run with 110 reads did not reserve

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The manual says that a hundred are enough.
- **Cause.** The threshold was 128.
- **Fix.** It is 100. [Urgent commits](../urgent-commits.md) keep a hung run with so many reads from parking others.
- **Test.** [faults/reservations/hundred-reads-hold-nothing.sh](../../faults/reservations/hundred-reads-hold-nothing.sh), which fails at 9887434.

A first try at lowering it alone was put back: a hung run with 120 reads then reserved and parked another tenant.
