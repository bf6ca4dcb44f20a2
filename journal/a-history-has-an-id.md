# A history has an id

**Problem.** A watch's position was a number. After a restore the numbers start again, so `watch --after 20` skipped the first 20 commits of the new cluster with no error.
A restore that keeps the numbers has the same fault for a client that had seen more than was saved.

| option | result |
| --- | --- |
| go on counting from the backup's version | does nothing for a client that saw a later one |
| start each restored history far above the last | bare numbers would name their history, but the log, the stores and `verify` all count from 1 |
| hold the hash of the last commit | exact, and would let a client from before the fork go on. But `retain` frees that commit, and a filtered watch would read one for each step |
| the cluster's fingerprint | the same after a restore under the same credentials |
| **a hash of the fingerprint and the restore's note** | needs no new state, and a cluster of any release has one |

**Chosen:** the last. A restore already left a context key in its first commit, which now has a random line too. Any later way to restore must write that key before it serves.
A gateway reads it once. The id travels in a header, which one place checks for every call, so it also guards `--at` and `revert --since`. A gateway of 0.5 ignores a header, and would refuse a field.

**The cost.** In a restored cluster every bare number above 0 could be from before, so `Watch` refuses them all. Refusing only those up to the backup's version would have failed exactly the clients that lost most.
Other calls still take a bare number, since people type those after looking at the log.

Wiping every disk and starting again under the same credentials, with no restore, gives the same id.
