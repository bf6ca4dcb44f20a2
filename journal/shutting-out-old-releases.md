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

## Only the last release

0.5 still had about 300 lines that let 0.4 serve beside it, or refused single calls of older programs. Once the translation of kept changes was gone,
a worker of 0.4 had to be kept out, so all of them gave way to one number: the oldest release that may take part, which is never below the last.

- **The handshake** offers this release's name, the last one's, and the one that all earlier ones share. Dropping the third was simpler, but then TLS fails
  before anyone can say why. An old sequencer is now refused too: a cluster from before 0.5 is stopped as a whole, so nobody needs it as a witness.
- **A new leader logs the last release as the oldest at once.** Nodes of 0.5 would otherwise go on serving a worker of 0.4 that was left over.
- **A gateway refuses every call of an older Go client.** Those name no release, and neither does a user's own Connect client, which the manual allows.
  Refusing both would have broken that program for nothing. Every released client accepts no compression, and the library's default accepts gzip, so that tells them apart.
- **0.5's program may do everything but back up an upgraded cluster.** Its backup would drop files' ages, and `make` could then keep a stale output after a restore.
  Its `restore` would drop them too, so such a backup has format 2. A backup from before the last restart keeps format 1, and is the way back.
- **A set-up for checks waits for the upgrade,** since a worker of 0.5 would run the check without it.

The client asks a cluster for its images before its first request that 0.3 would misread. That was given up for a time, and a run then [landed without its check](bugs/older-cluster-ignores-fields.md).
A general check would cost each command a round trip, so a plain run still goes to such a cluster, which runs it as asked. Gateways of 0.4 and later refuse a field that they do not know.
