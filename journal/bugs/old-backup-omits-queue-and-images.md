# An old program's backup left out the queue

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A backup of a new cluster by 0.3's program exited 0, with no queued runs, snapshots or images.

**Cause.** A backup is made of ordinary reads, and a gateway could not tell which program made them.

**Fix.** The Go client now sends its release. A gateway refuses the listing of mailboxes, which every release's backup makes and no other command does, to an older command line. That covers 0.4, whose backup holds no version against `retain`. Older programs cannot be changed, so they are recognized by what they lack: a Go program of 0.4 that turns off `QueueIfBusy` is refused that one call too.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
