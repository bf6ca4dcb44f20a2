# A hung check that tries new names keeps its turn

- **Who found it.** A tester, a model that wrote none of the code.
- **How it shows.** Checks took a second. One looked for a new name twice a second, for ever. Three good runs waited behind it until it was killed, 33 s later, though the operator had changed the check and then removed it. They would have waited until its time limit. No other tenant waits.
- **Cause.** [A turn](../the-train.md#never-stuck) lapses only once it has read nothing new, and each missing path is a new read. A waiter does not look at its tenant's settings again until its turn.
- **Why it is open.** A bound on a turn's whole length would also end the turn of a cold check among warm ones, which would then lose to those behind it. That needs measuring.
- **Test.** `TestKnownAHungCheckThatTriesNewNamesKeepsItsTurn`.
