# A full leader

**The problem.** At scale 10 [the deciding thread was full](five-times-the-size.md#scale-10-inline), and goodput fell under half while 1.5 million runs piled up.
Reading the code gave four loops.

| what | why it fed itself | now |
| --- | --- | --- |
| A tenant's calls were decided in order of arrival | An acceptance is one of a run's 3.5 calls, and comes first | Calls for runs under way go before that tenant's new runs |
| A run that waited 0.5 s for its acceptance left its worker's window | So the queue grew at the leader, which could only refuse | It keeps its seat, and a slow acceptance shrinks the window at once |
| Every waiting run asked again each 2 s | 200,000 of them would fill the thread with nothing else | At most 2,560 a second are sent back |
| Raft took one tick for each pass of the loop | With passes of 30 ms, heartbeats were 150 ms apart | [Up to five are made up](a-quiet-sequencer.md) |

A kill of a tenant was one batch of any size. It is now one for each 4,096 runs.

## Options

| | |
| --- | --- |
| All tenants' live runs before anyone's new ones | A flood's commits would keep a quiet tenant from starting. Reasoned only |
| A rate of acceptance, estimated from the thread's busy time | It needs a clock in the ledger, and guesses wrong after each stall and while load ramps up. Reasoned only |
| Refusing at 8,192 waiting calls, as before | An election at 40,000 a second queues that many for a tenant within its share. Now a run is refused after 10 s in its tenant's own queue |
| **Priority within each tenant's turn** | It needs no estimate, and leaves the thread no idle time |

## Measured

One machine, on 7 cores that were shared with other work. 16 workers, `tidewater --scale 0.1 --agents inline --rate N --duration 50s`, one run each.
A trial build answered at most 2,000 calls a second, which gives each worker about the 30 runs a second that it had at scale 10. Rates are means from 15 s to 50 s.

| offered, against capacity | before: commits/s | live runs | after: commits/s | live runs |
| ---: | --- | --- | ---: | --- |
| 1 | | | 580 | 2,800 to 4,000 |
| 1.5 | | | 590 | 3,400 to 3,800 |
| 2.5 | 560, and then 430 | 4,300, rising to 5,500 | 590 | 3,300 to 3,700 |
| 4 | 580, and then 250 | 4,800, rising to 6,500 | 600 | 3,000 to 3,600 |

"And then" is the lowest 5 s before the old version's kill had got through, which took 35 s in the first of those runs. At 2.5, commit p99 fell from 9.1 s to 1.2 s, and the checker's violations of fairness from 20 to 2.
**So the collapse was only begun here, and not reproduced in full.** The first three changes were measured only together. No run here had enough waiters to need the third.

With no trial build, and the leader's process held to a tenth of a core, 2,400 runs a second were offered. The old leader lost its office within 7 s. The new one kept it, and landed
640 to 790 a second with 3,500 to 5,000 live and 250 MB.

Three tenants' 144,000 live runs were killed in 2.6 s, with no election.

**What is left.** Fair shares are missed while the leader is the limit: 2 to 12 violations in each of those overloaded runs. Losing four of the 16 workers at three times capacity halved goodput for the 30 s
that were watched. Each run that was queued on them costs a call or two, and the workers' windows swung between their least and their most.

## Lost runs that did not restart

In a flood, 3 of 2,116 lost runs were not restarted. We found two ways for that, and cannot say which of them it was.

**A late acceptance.** A gateway whose worker falls silent asks the leader whether the run is live, and if not places it again. The dead worker's acceptance can arrive after that question.
The second copy then waits in a flooded queue, or is refused, and nobody watches the orphan. Putting acceptances last made this common. Now a gateway that places a run again also asks the leader after 10 s,
unless the copy has been there by then. With four workers killed as above, 47 of about 560 lost runs were killed without that, and none of 642 with it.

**A restart waited for its tenant's turn,** which for a small tenant that has just run something large can be far off. It is now accepted at once, and waits only for a sandbox.
