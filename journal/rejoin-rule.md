# How a restarted voter rejoins

## The problem

With etcd's Raft, a voter that returns with an old disk can help elect a leader that lacks acknowledged commits, with no
error. If the old leader is still up, the voter instead panics on its first heartbeat, because a leader never lowers
what it believes a follower to hold. Nothing on the disk shows that it is a copy.

## Options

| option | verdict |
| --- | --- |
| Rejoin under a new Raft id when the disk is empty, as etcd and Kafka do | Does nothing for an old copy, which keeps its id. Needs two changes of membership. Not built. |
| Force an election at every restart, to fence what the earlier life said | Every follower's restart would stop commits for an election. Not built. |
| Ask a majority of the other voters for their terms and logs, and keep to the newest | The starting design. **Unsafe with five voters**: see below. |
| The same, with crash vectors | Needs ordered incarnation numbers, which must themselves survive restarts. Not built. |
| The same, with rounds | Chosen. |

## What the starting design missed

It covers quorums that were complete before the restart, and not one that is still forming. The model in `spec/` finds
this in 12 steps (`no rounds`). B votes for A, restarts, and hears from C, D and E that nothing has happened. Then C votes
for A, and B and D vote for E. A and E both lead the term.

Rounds close that. Every message says how many restarts its sender has seen. C's late vote carries a changed count,
so A discards what it had gathered. Nothing is stored or ordered. A leader does the same with acknowledgements, which
also cures the panic. So an empty disk needs no new id, and there is one path for every restart.

Raft has no call to forget a follower's progress. The leader removes and adds the member in its own memory, with a
silent stand-in added first so that the quorum never shrinks in between. Doing both in one change does not work:
the library turns two changes into a joint configuration, which keeps the progress.

## Evidence

| voters | states, for the two choices of who restarts | result |
| ---: | --- | --- |
| 3 | 18,517 and 18,580 | safe |
| 4 | 153,491 and 191,799 | safe |
| 5 | 5,700,722 and 7,850,240 | safe |

Leaving out the testimony, one witness, the term floor or the log floor fails with three voters. Leaving out rounds
fails only with five. The model is a breadth-first search in Go and not Promela, so that CI needs no other tool. The real
code passed 4,000 random schedules with reordered and duplicated messages and about 17 restores each
(`go test ./internal/consensus -seeds 4000`).

## The price

With three voters, one dead and another restarted is a stall that plain Raft would survive. Five voters have a spare.

## Slack for a disk that lies

An audit trial lost an acknowledged commit. Four voters lost power in turn, and the leader then lost its disk. One voter still had the
entry, but the other four could elect without it, since any three witnesses suffice and the floor takes the three with the least.
The rule allows that unless a second voter has lost what it had synced. That seems to be what happened: the trial stopped ext4 before it killed the process,
and in a C program with none of our code, `fdatasync` then returned 0 for lost bytes in 6 of 149 tries. The disks were not kept, so this is an inference.

A higher floor is always safe, and costs only time. Keeping it for as long as the witness is in touch would stall behind a one-way
partition. So a new life holds out for the newest log that it has heard of for 1.5 s, or until it hears a leader (208a903).
The same story in the simulated world loses the entry without that, and keeps it in 20 seeds of 20 with it.

## Running the model

`go test ./internal/check/rejoinspec -voters 5 -v` visits every state of a model of the rule: two terms, one restart with any earlier disk,
up to five voters (13.6 million states). It also shows a story that ends badly for each part of the rule left out. The model
has no membership changes; the [simulation](simulation.md) has.

## The timers of elections

| timer | value |
| --- | --- |
| heartbeat | 50 ms |
| silence after which a follower will vote for another | 300 ms |
| silence after which it asks for votes | 350 ms, and 40 more for each voter whose name sorts earlier. It was 350 to 550 at random: see [the trial](a-cheaper-mark.md#the-failover) |
| the last two, if the leader's machine refuses connections | 200 ms less |
| after an election that chose nobody | 100 to 300 ms, doubling with each failed term |
| a leader with no majority steps down | 1 to 2 s |
| a leader busy with one huge call keeps its followers quiet for up to | 10 s |
| a leader whose disk is stuck hands over | 2 s |

A long message that is arriving from the leader counts as hearing from it. A deposed leader votes while it rebuilds its state, and stands for election only afterwards.

The long silence is for telling a dead leader from a slow one, and a refused connection tells that at once. Under `fleet -rate 3000 -cores 2 -duration 10s -warm-up 5s -kill-at 7s -repair-at 0`,
the slowest thousandth of the commits around a kill took 471, 484, 654, 660 and 787 ms without the shorter timers, and 244, 277, 402, 407 and 532 with them. The two ran side by side on a busy machine.
That helps when the process crashes or is killed. A machine that is destroyed or cut off refuses nothing, so the loss of a zone gains nothing.
Nor did a leader with a heap of 1 GB, in three trials at 20,000 runs a second: its followers gave it up after the usual 300 ms. We take it that Linux frees a killed process's memory before it closes its sockets.
There, a new leader served 0.3 to 0.45 s after the process had gone, and the slowest thousandth of commits took 0.66 to 0.79 s, since the backlog drains meanwhile.
