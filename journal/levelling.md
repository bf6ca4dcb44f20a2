# Fair shares when every tenant is over

*Mostly superseded by [one-measure-of-lag](one-measure-of-lag.md).*

**Problem.** `noisy-tenant` passed, with one flood among five quiet tenants. But when 40 tenants offered 1.5 times the
`tidewater` runs that a machine could start, the checker found 32 short windows, the worst at 47% of a share.

**A wrong guess.** We thought that runs queued after admission, where tenants are not told apart. The records said otherwise:
a run spent 0.23 s there, and on average every weight got 98 to 101% of its share. The trouble was scatter. With shares of about
56, 28 and 14 commits in a window, what tenants got varied by 8%, 10% and 18%. Think times are log-normal, so runs that start
evenly end in clumps, and the worst of 40 tenants in 300 windows is far out. No order of starts can cure that.

**Method.** A throwaway model joined the real admission controller, the real checker and a worker that is one queue of work.
It reproduced the miss in seconds, and each idea ran there on 6 to 24 seeds before it ran on processes.

## Charging

A run's cost was settled when it ended, so a retry took CPU in one window and cost its tenant starts in the next. Charging as the
run goes took the model's worst CPU window from 71% to 82%. A small burst allowance in the start queue then cut short CPU windows
from 35 to 13 in 216 trials.

## Holding commits

Only the leader sees all commits. It now keeps each backlogged tenant's arrears, and holds the others' commits while anyone is
two behind. Short windows for commits, summed over 216 trials of 45 s (90 to 270 runs/s, offered 1.15 to 3 times that):

| | short | worst | note |
| --- | ---: | ---: | --- |
| no holding | 3,022 | 45% | |
| hold at 2 behind, owed 90% of a share | 92 | 67% | |
| and a backlog is remembered for 10 s, not 5 | 65 | 64% | kept. 52 of them are at 1.15 times capacity |
| hold at 2.4 behind | 94 | 66% | 1.5 and 3 were worse too, as were 85% and 95% |

Holding costs about 6% of throughput in the model, and 1 to 1.7 s for each commit of a backlogged tenant, whose runs have already
waited longer to start. What remains is a tenant near its share, with 20 to 45 commits in a window, that misses by one to five.

Two mistakes made it worse than no holding at all for a while.

- Holding ended when no run had started for 0.5 s. A long hold stopped starts, the stop released everything, and the burst stopped
  starts again. With that rule the model had 100 to 200 short windows in a setting that has none now.
- When a tenant was given up as out of reach, all held commits landed at once. The audit saw 134 flood commits against 14 in a
  second, and a window at 72%. They now land at most 1.25 times as fast as new ones come (9869078).

## Starts swung, and a sleeping flood starved everyone

A timeline showed starts swinging between 0 and 700 a second, with a period of 6 s, in the old code too. Seats measure the work
being done now, and a run that thinks does most of its work seconds later. In a unit model of runs that sleep 3 s and then work,
11,000 woken runs queued, and a quiet tenant waited 28 s to start. No scenario had wasted that resource.

| limit on starts, once woken runs crowd the seats | runs/s of 270, in the model | longest time with no start |
| --- | ---: | ---: |
| none (5b0f0a2) | 268 to 275 | 4.5 to 6 s |
| 1.25 times the recent rate of starts | 204 to 208 | 2.2 s |
| a window on live runs, which shrinks when crowded | 214 to 218 | 1.8 s |
| 1.15 to 1.65 times the recent rate of ends (ed7cc20) | 244 to 251 | 1.8 s |
| 1.1 to 1.4 times, and woken runs no longer stop starts at once | 253 to 259 | 0.9 s |

We kept the last, at 1.05 to 1.35 times. The first two lose because every pause lowers the estimate that ends it. Pacing that ended 20 s after the last
crowding let the whole backlog in at once, so it now lasts as long as the backlog.

On processes, `tidewater --scale 0.15 --agents inline --duration 45s --seed 4217` on two cores, one run each, side by side on a busy machine:

| | commits/s | short windows | attempts a commit | starts in a second |
| --- | ---: | ---: | ---: | --- |
| before (9ef6d48) | 195 | 18 | 1.14 | 0 to 606 |
| holding | 227 | 0 | 1.18 | 1 to 754 |
| holding and pacing | 225 | 0 | 1.13 | 48 to 607 |

An earlier pair gave 245 commits/s before and 248 with holding, so the first column is mostly noise.

## Outages

The audit explained its own short windows. A worker cut off from the gateways went on starting its backlog, of which the flood had 21 s
and the steady tenant 4 s: 19% of a share. Keeping the backlog unaccepted would also cure that, but `run --detach` would then wait for a
free sandbox. So a worker that hears no gateway starts none of its backlog, for up to a minute. The same faults then gave 93%.

A worker that is drained has the same effect, with its gateways in reach: 72%. A tenant could have 256 accepted runs waiting there. Shortening only a queue that had
stood for a second failed, since the burst after a blackout filled it sooner. A limit of 32, or twice the tenant's share, gave 89%.

The audit also found a cluster that stayed at half its rate for 50 s after 6 s of delay. Commits were slow for reasons of their own, and
the worker went on restraining the flood for it. A latency that full restraint does not improve now counts as usual.

## Reservations

One reserving attempt every 10 s still parked 0.5 to 0.8% of quiet tenants' commits, and a p99 of 870 ms showed that this is too near 1%.
A flood now waits until others have landed 500 commits for each one that it parked.

## A cluster that keeps up

Two commits is nothing in a share of hundreds, so once levelling began, somebody was always behind. In the ledger's model, a slow spell of 2 s in each
minute had 4% of commits levelled (`-scale 0.4 -capacity 1.3 -spell 2s -long 0 -wide 0 -duration 130s`), in windows that the checker does not even call saturated.
The tolerance is now 6% of what a tenant lands in a window (8b22423), which gave none, and 0.9% with spells of 4 s. Our first try measured that
from the start of the backlog, and changed nothing. If arrivals stop in the middle of a spell, the runs still in flight are levelled: 2% of a two-minute trial.

On 250 machines, 0.66% of quiet tenants' commits were then levelled while a flood had a backlog on a few slow workers. A tenant's wait was a mean over four
starts, which we took one such worker's burst to fill. It now spans a second of them (e84f9a0).

## Small shares under mild overload: not cured

With `-capacity 0.9` to `0.95` and `-scale 0.02` to `0.04`, 48 trials of 150 s leave 24 tenants short, the worst at 57%. Those we traced had shares of 20 to 30, and most had a lull
in arrivals and then a burst. Everyone else's commits were already held for as long as is allowed.

| tried | short tenants | without it |
| --- | ---: | ---: |
| arrears capped by an estimate of the tenant's overdue runs | 22 to 28 | 7 |
| holding twice as long, and from a wait of 0.3 s | 5, with 1.30 attempts a commit instead of 1.24 | 7 |
| a backlog from 50 ms, levelling that ends only at 100 ms, and more patience | 0 | 7 |
| much the same, on fresh seeds (78d3eb9) | 39 | 24 |
| a burst of 1, 3 or 8 runs in the start queue | 21, 47, 77 | 17 |

The third row was luck with eight seeds. We kept none of these.

## Small shares on a real cluster

`up --workers 18` on nine cores, and `bench tidewater --scale 0.1 --duration 15s --seed 77`, offered 400 runs a second where 305 to 370 landed. No commit was levelled in the runs
whose reports we read in full. The checker failed one of three runs of 8f31854 and two of four of 6378b6d, with 4 and 9 short tenants in those that we kept. The worst had 39 commits of a share of 58. So the model's
shortfall under mild overload is real, and it is not mended.

## A slowdown that was the machine's

With everyone over, one run landed 115 commits a second where an earlier commit had 170. In three alternating runs on four cores, `8874bf6` landed 186, 186 and 202, and the later code 206, 199 and 211.
