# Refusing only what was never accepted

**Problem.** A gateway's throttle and quotas, and a worker's, refused a request without looking at its id. A client that had lost
an answer and asked again could be told that its run was not accepted. One fault trial's record had about 200 of those.

| option | why not |
| --- | --- |
| The client marks a resend | Plain HTTP callers, and a person who repeats `run --id`, do not know that it is one |
| Look each id up before refusing | Two calls for each refusal, and a flood is mostly refusals |
| The gateway remembers accepted ids | A resend usually comes to another gateway |
| **Look a tenant's ids up together, every 50 ms** | Chosen. A refusal is not urgent |

The stores are asked first, at whatever index they have, and the leader covers the rest from its memory of ended ids, as it does
for acceptance. So a refusal does not wait for a store to catch up.

`bench noisy-tenant --flood 100 --agents inline --variant commits --duration 20s --drain 40s --rate 400`, ten nodes on 4 cores, about 7,900 refusals a second:

| | seed | commits/s | worst window | quiet tenants' commit p99 | their added wait p99 | CPU s, with the check: leader, stores, gateways |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1 | 515 | 96% | 42 to 47 ms | 149 to 170 ms | 11.9, 27.6, 17.3 |
| after | 1 | 529 | 96% | 39 to 55 ms | 191 to 263 ms | 11.2, 25.5, 16.0 |
| before | 2 | 525 | 97% | 41 to 50 ms | 160 to 191 ms | 11.3, 25.8, 16.1 |
| after | 2 | 563 | 96% | 38 to 45 ms | 117 to 132 ms | 11.0, 25.2, 16.4 |
| before | 3 | 584 | 96% | 34 to 38 ms | 122 to 137 ms | 10.5, 24.4, 14.5 |
| after | 3 | 679 | 97% | 24 to 26 ms | 82 to 96 ms | 9.3, 21.4, 11.9 |

Other work on the machine moved these more than the change did.

## A copy that arrives after the refusal

Under packet loss a worker sent one `Accept` twice. The second copy was refused for `live_runs`, and the first arrived 0.3 s later, when there was room.
That run had no worker, and held its id and a place in the quota until its backstop.

| option | why not |
| --- | --- |
| Log refusals | A flood is mostly refusals, and the log and the snapshot would need a new record |
| Accept a repeated call and kill the run | Losing a gateway would then kill runs |
| A new leader answers old calls with `LOOK_AGAIN` | Every queued run would lose its place at each election |
| **The leader remembers refusals, and a new one challenges old calls** | Chosen. Nothing stored changes |

A copy that is overtaken by more than 65,536 other refusals could still be accepted, if it is under 30 s old.
