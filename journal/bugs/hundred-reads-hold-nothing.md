# A run with 110 reads did not reserve

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The manual says that a hundred are enough.
- **Cause.** The threshold was 128.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/reservations/hundred-reads-hold-nothing.sh](../../faults/reservations/hundred-reads-hold-nothing.sh), which is expected to fail.

The threshold was lowered to 100, and put back: a hung run with 120 reads then reserved and parked another tenant, which is worse. Keeping both promises needs such a first attempt to run to its end.
