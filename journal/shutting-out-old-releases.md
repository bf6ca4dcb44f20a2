# Shutting out old releases

0.4 kept 0.3 from doing harm feature by feature: each new field of a run waited for the upgrade. Whatever nobody had listed went through, such as the
queue and an import's checks. And a refused node was refused only its heartbeat, so a sequencer still voted and led.

Now a node's release is judged in three places, whatever it asks for.

- **The log.** When every node has registered with this release, the leader logs `Trust.oldest_release`. Each node keeps the trust on its disk.
- **The handshake.** The protocol's name in TLS says whether a peer is of 0.5. An older peer's calls, votes included, are refused once the upgrade is complete.
- **The folder.** A node then adds the release to its `OWNER` mark. Every older program compares that mark with its own name, and refuses to start.

0.3 and 0.4 have one protocol name, so only the configuration tells them apart. A gateway, worker or store that registered as 0.3 is refused by every
new node, and new gateways run nothing while any node of 0.3 is up. That replaced the lists of features at gateways and at the leader.

## Rejected

- Refusing sequencers of 0.3 too. A restarted sequencer needs the others as witnesses, so the group would stall with no message from any gateway.
- A new format number in `cluster.json`. Clients of 0.4 read that file to find the cluster. `authority.json` has the new number, since every save needs it.

## Left

While a cluster is part 0.4 and part 0.5, a sequencer that is started with 0.3 can still vote, as it could in 0.4.
