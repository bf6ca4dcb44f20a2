# A sixth attempt never got a sandbox

**Who found it.** A tester of the ledger, a model that wrote none of the code.

**How it showed.** The attempt had the token, and three runs waited for it in the worker's last sandboxes. It was killed as `time_limit` without having begun.

**Cause.** Nobody may pass the token, and the worker kept no place for it. The leader left its clock running on purpose, to end that deadlock.

**Fix.** The token takes one place beyond the worker's limit, and its clock stands while it waits. If memory is short it waits, but for only 10 s while any sandbox there waits for a reservation.
It then overdraws, which may cost another run an eviction. Other holders that wait now also take a spare place that comes free, which only a later arrival did before.
A worker of 0.4 makes no such room, so during an upgrade that deadlock lasts until one of the runs is killed.

**Test.** `faults/ledger/sixth-attempt-never-gets-a-sandbox.sh`, `TestASixthAttemptsClockStandsUntilItHasASandbox`, and the token's tests in `admission/ticket_test.go`.
