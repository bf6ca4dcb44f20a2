# An overloaded worker

A minute after [a zone was cut off](forty-thousand-a-second.md#the-second-trial-with-sandboxes), the rate fell to 70%. These changes followed. Each has a unit test, and none was measured on a cluster by itself.

**Each run paid for all of a shared file.** We kept 130 versions of a 10 MB rope, for which runs were charged 1,170 MiB. With 1, 100 and 1,000 edits between them, the heap held 11, 34 and 206 MiB.
So charging once for each path would count far too little. The pool now counts references to the ropes' nodes, once it is a quarter full. A draft that copies its base pays in full.

**A shortage failed a call at once.** A typed read or edit now waits up to 30 s. A branch that already has a loan does not, since two of those could wait for each other.

**The leader's calls grew with the backlog.** Parked commits were not the cause: the leader sends back at most 2,560 of those calls a second. Reading the code showed two others.

- Each run that lacked a sandbox said so every 20 s. One that has never started holds nothing, so it now does every five minutes.
- After a false invalidation, an attempt polled at every look until it ended: 10 times in a test of 14 s. It now polls once, and subscribes again.

An attempt that goes on with a stale read still polls at every look, and any other every 15 s. Slots bound both.

**Nothing bounded the runs that have no sandbox,** such as parked ones. A worker is now short when its live heap is four fifths of the collector's limit, or under a sixteenth of its memory (1 GiB at most) is free.
It then says that it is behind, and aims at half the runs that it has, shared by weight. Stopping all starts would have let one tenant shut out the others. Restarts and extra turns are not held back.
