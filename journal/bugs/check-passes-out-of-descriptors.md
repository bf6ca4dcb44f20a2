# A check passes when it is out of descriptors

**Who found it.** The model that made [checks fail at limits](agents-scratch-blinds-the-required-check.md).

**How it showed.** A required check of the form `! program` passed when the program had opened 16,384 files and could open no more.

**Cause.** The kernel keeps no count of `EMFILE`. The limit is each process's own, so nothing that an agent holds counts toward it.

**First fix.** The kernel gives out the lowest free number, so a process at its limit has the last ones. In a check's sandbox, seccomp held the common calls that name one of the last two.
The check fails if that descriptor is open and the process has over half of its limit. So closing every number, or choosing a high one, is no failure. Other descriptors are never held.

**What that left.** A process that opens its last files and never uses or closes them. `FDSize` in `/proc` shows a large table only while its process lives, so looking now and then would give verdicts by chance.
Holding `exit_group` for a look would let a signal interrupt that call. Neither was built. Nothing is seen on a worker that cannot hold calls, as under WSL.

**Fix.** The worker [traces the check](../watching-a-check.md), and reads `FDSize` as each thread exits.

**Test.** `TestACheckThatUsesUpItsOpenFilesFails` and `faults/tenants/check-passes-out-of-descriptors.sh`.
