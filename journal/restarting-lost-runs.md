# Restarting a lost worker's runs

**The problem.** Losing two workers at peak traffic killed 1,397 runs, and each client had to submit them again under new ids.

**Where the spec lives.** The log has only a run's summary.

| option | verdict |
| --- | --- |
| log the spec | not built. Every run would carry its command, environment and input through the leader and into snapshots, for a rare fault |
| stage it on the stores | not built. It adds a sync to every acceptance |
| leave it to clients | detached runs, and plain HTTP callers, would get nothing |
| the gateway keeps it | chosen. It costs a hash, 1.7 µs for 500 bytes, and nine bytes in the log. A run whose gateway is lost too restarts only if its client sends it again |

A gateway waits for a detached run at its worker, in one call. Waiting at the leader would be a call every 2 s for each run.

**A digest in the log.** Running an id again starts nothing, whatever the command. Without the digest, a different request under
the same id could take an orphan over. A restart is also marked as one, or a late copy of an old acceptance would take an orphan
with nobody there to execute it.

**A new serial,** rather than a new incarnation under the old one. Staged bodies and chunks are named by serial and an ordinal that
each worker counts from 1, so the two attempts' names would collide. With a new serial, the stores need no change, and collect the lost bodies as any ended run's.

**The lost attempt is counted,** as an abort is, but apart from the aborts. The restart then begins by the ordinary call for a next
attempt, so the attempt after the fifth abort gets the token wherever the loss fell.

**Measured** with `chaos`, two workers, and a pause, an isolated minority, a kill and an isolation in a row: 122 runs started again.
Seven were killed, by the second fault in a row that struck them. Of 300 simulated seeds' runs, 723 started again.

**What went wrong on the way.**

- An orphan released what it held but kept its place in the reservation lines. Once it had a new serial, the leader crashed on the
  old one. The simulation found that at seed 26, and `chaos` within a minute.
- The planted bug, a lost worker that commits a restarted run, went unseen in 100 seeds. Chance never brought a worker back
  while the new attempt was live. A story now does, and catches it in its first seed.

## The steps as built

1. The leader logs that the run is orphaned. Its reservations are released, its worker is no longer heard, and `runs` shows it as `restarting`.
2. A gateway that has the request sends it to a worker, the lost one only if no other is up. There it is accepted at once and goes before its tenant's queued runs. The one that placed the run keeps the request until the run ends, even if the
   client detached or went away. So does any to which the client sends it again. One that is stopped in order hands its requests to another.
   One that shares a zone or a machine with the worker gives a copy to a gateway elsewhere, before it lets the client detach.
   If either of the two stops or is lost, the other makes a new copy. The log has only a digest, which the request must match.
   While the run goes well, the gateway waits at its worker and costs the leader nothing.
3. That worker's acceptance gives the run a new serial. Attempts and staged bodies are named by serial, so the lost ones stay garbage.

The receipt counts the lost attempt in `attempts`, and names the `lost_worker`. If the leader had heard that the worker got SIGTERM, the attempt counts in `interruptions`.

An open branch that [moves](../docs/open-branches.md#faults) is not restarted. The leader logs its new worker, and it keeps its serial, attempt and reservations.
The old worker then closes the move's number. That either finds it fenced, or rules out a late acceptance.
