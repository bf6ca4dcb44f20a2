# A queued run whose id another tenant took got no receipt

Two tenants that chose one new id at the same moment could both be told that it was accepted. The leader gave the id to the first run to start, and the other had nowhere to put a receipt.

Making the acceptance exact was the first idea. Each addition would read one key that all additions write, and check its ids again after a conflict.
That puts all tenants' additions in one line, behind any campaign of a million ids. It also misses a rival that is not queued, since the leader would have to know the queued ids.

So the loser now gets a receipt, `aborted` (`id_taken`), under an alias that follows from its tenant and id. A lookup that finds another tenant's run tries the alias.
That holds however the two runs came to collide. No caller may choose an alias, or a third could take that too.

The old script demanded that one tenant be refused. [Its successor](../../faults/tenants/two-tenants-queue-one-id.sh) checks the promise itself: each accepted run has its own tenant's receipt, and exactly one lands.

A plain `run` under that id was at first still refused. That is how a client asks again for a run that a burst had moved to the queue, so it now tries the alias too.
