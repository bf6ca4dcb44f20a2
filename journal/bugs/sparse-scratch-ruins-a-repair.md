# A sparse file in scratch ruined a repair

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** An open branch had a sparse file in `/tmp` that was longer than its `--scratch`. After a conflict its `--repair` never started, and its work was thrown away. A move dropped all of `/tmp`.

**Cause.** Unpacking filled the holes, and so the disk. A repair has met that only since [scratch passes to it](conflict-brings-back-old-scratch.md).

**Fix.** Unpacking leaves a hole for each block of zeros. Holes still count toward an archive's 256 MiB.

**Test.** `faults/clients/sparse-scratch-ruins-a-repair.sh`.
