# Mailboxes: names, waiting and cost

## A new tenant captured a mailbox

`notes` meant tenant `notes` if there was one, and otherwise the caller's own. So once that tenant was made, `red`'s private
messages went to it.

| option | why not |
| --- | --- |
| A bare name is always the caller's own | The only complete cure, but every program that sends to `blue` would quietly send to itself |
| Resolve by whether `red/notes` exists, at each call | A send would read, and so conflict. Any tenant could redirect `red`'s mail by sending to `red/blue` |
| Refuse to make the tenant | Mailboxes are never forgotten, so an agent could take names from the operator for good |
| **Record, in the new tenant, who had the name already** | chosen: the meaning is a function of the configuration, and costs no read |

Those tenants need another way to reach the new one, and `apply` and backups need names that mean the same to everyone. That is
`tenant:notes`. A leading slash was tried first, and failed a test whose own mailbox was called `/box`: users would have such names too.
A run also keeps the tenants that it began with, so a name cannot change between two of its calls or attempts.

What is left: a name whose first message is uncommitted when the tenant is made. That message goes where it was meant to, and later
runs reach the new tenant.

## Waiting

A run that polled read "the mailbox is empty", lost to the very message that it wanted, and after some aborts reserved the mailbox and
parked the senders. Now the worker looks at the head without recording anything, and tells the agent nothing until a message is there.
The branch then advances, under the usual rule that nothing it has served may have changed.

A wait that runs out has to be a read: the agent may commit "nothing came", and that must be true at its commit. Later attempts
do not reserve that read ahead of time, since they would block what they wait for.

The worker polls, from every 10 ms down to every 200 ms: one call to the leader, and one to a store if the head has moved. Wake-ups pushed
by the leader would be sooner, but need state there that survives failover, and were not built. From starting `message send` to the waiting agent
having the message took 46 to 233 ms, median 161 ms (15 messages, one node of each role, on a shared 32-core machine).

## Sending and then receiving in one run

Each receive walked, and then shifted, all of the run's own sends. They are now a queue. Through the Python package, on the same cluster:

| messages | before | after |
| ---: | ---: | ---: |
| 10,000 | 7.8 s | 5.4 s |
| 20,000 | 23.6 s | 10.3 s |
| 40,000 | not run | 19.9 s |

What remains is round trips. The branch itself takes 1.1 to 1.3 µs a message at either 1,000 or 40,000 (`BenchmarkSendThenReceive`).
