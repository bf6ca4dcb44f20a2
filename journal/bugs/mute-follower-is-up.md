# A follower that acknowledged nothing was `up`

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** Stopping the other follower then stopped all commits.

**Cause.** Its heartbeats took the detour through the other follower, and nothing looked at its part in the log.

**Fix.** A sequencer is stalled if it owes the leader an answer and has acknowledged nothing new for 10 s. See [what `up` means](../what-up-means.md).

**Test.** `faults/health/mute-follower-is-up.sh` and `TestAFollowerThatAcknowledgesNothingIsStalled`.
