# Joining with a token, and revoking credentials

## The problem

A worker needed a file from the operator's folder, made for its host, and stayed in the configuration until someone removed it.
That rules out spot machines and autoscaling. A removed node could not register again, but its key still opened every store. The
operator's token and the certificates could not be changed at all.

Two facts of the released format narrow the choices. The authority's key is only in the operator's folder. And its certificate has a
path length of zero, so no intermediate authority can be made under it. Tokens pin that certificate, so it cannot be swapped either.

## Who signs a joining worker's certificate?

These were weighed on paper. Only the last was built.

| option | verdict |
| --- | --- |
| Give gateways the authority's key | A stolen gateway could then make sequencers for ever |
| The token holds one key that all its workers share | No signing at all. But one worker cannot be shut out, and revoking the token cuts off the whole fleet |
| Workers make their own certificates, and the configuration lists their keys | Stores are not told of workers, because a thousand of them change that list all the time |
| A signing key for each token, kept in the configuration | A removed gateway or sequencer would keep it |
| A signing key derived from the token alone | Its holder could go on signing after it was revoked |
| **A signing key derived from the token and a salt that only gateways and sequencers have** | Chosen. Revoking deletes the salt, and workers that have joined are not touched |

The authority certifies that key in a role of its own, and nodes check the one extra link themselves. They accept it only for the role
`worker`. A worker's name is a hash of its key, so a joiner cannot take over another's name, and a restart in the same folder keeps it.

## Revoking

Each save of the cluster's folder issues fresh keys, so a node has had many, and serial numbers are no use. Nodes are refused by name,
and whole generations by number. A certificate's `NotBefore` carries the generation, in seconds since 1970: every released
certificate has 0 there, Python's `ssl` shows it, and no clock can make it wrong.

The verdict is given for each call and not at the handshake. That cuts off open connections with no list of them, costs one atomic
load, and lets the refused node log the reason. Each node keeps the list on its disk, since it may restart while no leader answers.

## A removed gateway

Clients at first still accepted a removed gateway's key, since a client has only its token. Only the last option was built.

| option | verdict |
| --- | --- |
| Short-lived certificates | They need right clocks, and an online authority, which the path length of zero forbids |
| The gateway proves that it knows the token's hash | A removed one knows it too |
| A sequencer signs the client's nonce, and the gateway staples that | Python's `ssl` cannot read it, and old clients, `curl` and browsers would not |
| Sequencers hold the key, and sign each handshake | A removed sequencer would then convince clients |
| **The key is derived from a seed at the gateway and a share at the sequencers** | Chosen. No client changes, and no one file holds the key |

It costs one call to a sequencer for each TLS connection, and sessions cannot be resumed. That was not timed. Any sequencer
signs, so it needs no leader. But one that has been cut off since before a removal would still sign for that gateway.
A token that is made after a rotation also names the oldest generation that it accepts.

## Trials

One run each, on one machine whose 32 cores were overloaded by other work, with `tidewater` at scale 0.01 (40 runs a second) and process agents.

| trial | result |
| --- | --- |
| 200 workers started at once | all `up` after 9 s |
| then 170 stopped, and a third of the other 30 replaced every minute for ten, by SIGTERM | 25,233 of the 25,233 runs that ought to land did, and none was started again. `status` listed 41 to 45 workers |
| the checker, on that run | nothing but short shares, the first four at 65 to 79%. The machine was starved, so they say little |

Workers that are killed with no notice were not measured at this rate. A run that loses two workers ends `killed`.

**A wrong guess.** A joiner first looked for a free port and listened on it later, as local clusters do. Of 200 that started at once on one
address, two lost their ports in between and exited. The kernel now chooses, and the socket is handed to the node.
