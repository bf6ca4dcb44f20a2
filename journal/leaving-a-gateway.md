# Leaving a gateway

**The problem.** A paused gateway keeps its sockets open. The Go client found it out by HTTP/2 pings in 3 s, and Python by a
timeout in 15 s. Neither could see a gateway that answers pings but is cut off from the leader, until it said so after 2 s.
Runs were stranded meanwhile, and then came to the workers all at once, the live ones as duplicates that took a turn.

**Options.**

| option | why not |
| --- | --- |
| shorter ping timeouts | not tried. They are absolute, so a busy client or a slow network would lose every gateway at once. Pings also queue behind large messages, and say nothing about the leader |
| sending each slow call to a second gateway too | not tried. A long run looks the same as a dead gateway, so every such run would be sent twice |
| a flag in `Ping` for "cut off" | not tried. It adds the gateway's own probing interval to the client's |

**The choice.** The verdict is relative. A gateway that keeps calls waiting for 0.2 s is asked for the head, which needs the leader,
on a connection of its own. After 0.2 s more the others are asked. It is left only if one of them answers, and it still has not 0.2 s
later, plus the time that the other took. An election or a slow network delays all alike. A busy stream is never probed, since results count as answers.

Leaving closes the connections, because cancelling does not free a stream that is stuck in a write. Imports use connections that
are spared: a false move would kill one. A resent run says so, and the gateway looks for it at the leader before it takes a turn at a worker.

A relayed worker already left a silent gateway in about half a second. It now also searches when none of its calls has been answered for 0.3 s.

**Measured** on one machine with a load average near 50, with two gateways.

| | before | after |
| --- | --- | --- |
| `branchyard log` that starts at a paused gateway | 3.03 to 3.11 s | 0.63 to 0.64 s |
| the same for a Python call | 15 s, by its constant | 0.76 to 0.78 s |
| a relayed worker whose gateway holds its calls and answers pings | not measured | 0.45 to 0.57 s |
| `chaos --only pause:gateway --pace 0.3`, p99 of the smallest runs, seeds 1 and 2 | 2,807 and 2,852 ms | 359 and 428 ms |

**With a flood** (`noisy-tenant --variant sandboxes`, 12 sandboxes a worker, a gateway paused for 13 s), none of the other tenants'
400 runs was refused in any of six trials. But at first the flooding tenant itself fell short in one window, in three trials of three, and in neither of two
without the pause: it got just under the 95% of its CPU share that excuses its commits. A gateway holds a refused tenant to the runs that it has
under way there, and the runs that moved in counted against that. They now bring their places with them. It then got 96 to 97%, as without a pause, in three of three.

**The cost.** A client that waits for a long run asks for the head four or five times a second. A gateway shares one call to the leader among all who ask at once.

## The last trial

On one busy machine with two gateways, a call that starts at a paused one is answered by the other in 0.63 to 0.64 s from the command line, and in 0.76 to 0.78 s from Python.
Under `chaos --only pause:gateway --pace 0.3`, the smallest runs had a p99 of 359 and 428 ms, on seeds 1 and 2.

## As built

The client moves to another gateway when one fails, and in under a second when one is paused or cut off. It leaves a slow gateway only for
one that answers much sooner, so a slow network or an election moves nothing. An import that is under way would have to start again, so it stays until its gateway has been silent for 3 s or cut off for about 7 s.
