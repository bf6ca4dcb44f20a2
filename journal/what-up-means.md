# What `up` means

A node was `up` while the leader heard from it and it reported no problem. That missed every node whose trouble only others can see.
Now `up` means that it can do its job for the others. Package `health` judges as before, with three more kinds of evidence.

| evidence | from | stalls |
| --- | --- | --- |
| a shard's stores do not answer, though they are up | each gateway, as from each worker | that gateway |
| which workers and gateways do not answer, and for how long | each gateway | a gateway that reaches no worker while another does, one that no other reaches, and a worker that none reaches |
| what each sequencer has acknowledged | the leader's Raft group | a follower that says it serves |

A silence counts after 11 s, by when a dead node has lost its lease. A gateway that has a problem is no witness against others,
so of two that cannot reach each other only one is blamed. The other then schedules every queue.

The leader clears an excluded gateway's `schedules`, so that gateways of 0.4 choose the same scheduler. A gateway's crashes no longer count against it:
they never excluded one, and would now have.

**Cost.** A gateway probes each idle worker and gateway once a second, and each store every four. A node that reaches no leader takes a second longer to stop.

**Not chosen.** A gateway could fail its clients' probes as soon as a shard falls silent, and they would leave within a second.
But with slow stores they would then go from gateway to gateway, and send every run again each time.

**Not covered.** A gateway that reaches only some workers is `up`. [A cut between two followers](bugs/cut-between-followers-is-up.md) was covered later.
