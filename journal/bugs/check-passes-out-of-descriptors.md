# A check passes when it is out of descriptors (open)

**Who found it.** The model that made [checks fail at limits](agents-scratch-blinds-the-required-check.md).

**How it showed.** A required check of the form `! program` passed when the program had opened 16,384 files and could open no more.

**Cause.** The kernel keeps no count of `EMFILE`. The limit is each process's own, so nothing that an agent holds counts toward it.

**Fix.** None. `FDSize` in `/proc` shows a large table only while its process lives, so looking now and then would give verdicts by chance.
Holding `exit_group` for a look would let a signal interrupt that call. Neither was built.

**Test.** `faults/tenants/check-passes-out-of-descriptors.sh`, which is expected to fail.
