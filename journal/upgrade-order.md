# The order of a rolling upgrade

**The problem.** The documented order was stores, workers, sequencers, gateways, and no test had mixed two releases. A ten-node cluster
of eb55a06 was upgraded in that order, one node every 3 s, while shell agents rewrote files. From the first new worker until a new
leader, every small rewrite on a new worker was aborted: `a body of 1495 bytes came with 0`. A new worker logs such a change as a
[delta](rewrites-as-deltas.md), and an old leader takes that for an inline body with no bytes. No acknowledged commit was lost.

| order | failed calls | `verify` |
| --- | ---: | --- |
| stores, workers, sequencers, gateways | over 50 | passed, 270 commits |
| **stores, sequencers, workers, gateways** | 0 | passed, 700 commits |
| stores, sequencers, gateways, workers | 0 | passed, 693 commits |

Each was tried once, and the chosen order again on later code: no failure in 786 commits. The last two had more kinds of work: a contended file, merged edits, large files, and reads through eb55a06's command line.

**What was chosen.** A role is upgraded before those that send it something new. Stores apply what sequencers log, sequencers judge what
workers submit, and workers execute what gateways place. The third order worked too, but would offer new calls, such as opening a branch, to workers that do not know them.
Having workers ask the leader what it understands was not built: it would be code for one upgrade only.

**It is now a test.** `e2e/upgrade_test.go` upgrades a cluster node by node twice: under the release's own `bench scramble` and checker, and under shell agents
that rewrite and rename files. A follower is paused while the leader hands over, so that a new leader has an old follower. Neither test found a fault, and
with workers upgraded before sequencers both fail. Reading found one: the release's command line cannot change a new group of sequencers, since it does not name the membership that it saw.

**Not tried:** other faults during an upgrade, and a cluster large enough for gateways to relay workers' calls.

## Keeping new requests from old workers

Gateways refused `--from` while they knew of an old node, and the leader refused a snapshot. But a worker of 0.3 that started
afterwards was accepted, and could be given an `apply` or a restart. It would have landed a snapshot's effects a second time.
`--auto-apply` had no gate at all, so an old worker would have committed without running its check.

| option | verdict |
| --- | --- |
| a new call number, which old workers reject | On paper: a gateway cannot tell which `apply` needs it without fetching the kept changes, and an old gateway would not use it |
| a check at each place that hands a run over | That was the design, and it had missed two |
| **once every node is new, the leader registers no old one** | Chosen. It needs no stored state, and "all are upgraded" stays true however stale the copy that says so |

The price is that the last node's upgrade cannot be undone. A test fails for any new field of a run that has no gate.

## From 0.5

`faults/upgrades/upgrade-from-0.5-under-load.sh` restarts ten nodes under eight kinds of work: repeated ids, applies, queued runs, snapshots, builds with `make`,
checked imports, runs that race for a required check, and open branches from 0.5's Python package. A watch and two backups go on beside them.
It does so in the documented order with each command line, in an order that mixes every role, and half way and back. A fifth case overflows into queues that an old gateway schedules.

| what is new | beside a node of 0.5 |
| --- | --- |
| files' ages | none is stored until the upgrade is complete |
| kinds of ids | they are read from summaries, so 18 requests that 0.5 had answered got the same exit codes again |
| `branch read` and `write` | an old worker says that there is no command to start, and changes nothing |
| a tenant's checked import | an old gateway refuses it, and an old worker runs the check |
| a rule's check on a deletion | a new leader [forbids it](bugs/old-worker-skips-a-deletions-check.md) to an old worker or gateway |
| a history's id | an old gateway fails `head`, and ignores `--in-history`. So clients are upgraded last |
| turns at checks | an old leader gives every turn at once, and old workers take none. Commits are validated either way |
