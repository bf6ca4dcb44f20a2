# A hung check that tries new names keeps its turn

- **Who found it.** A tester, a model that wrote none of the code.
- **How it shows.** Checks took a second. One looked for a new name twice a second, for ever. Three good runs waited behind it until it was killed, 33 s later, though the operator had changed the check and then removed it. They would have waited until its time limit. No other tenant waits.
- **Cause.** [A turn](../the-train.md#never-stuck) lapses only once it has read nothing new, and each missing path is a new read. A waiter does not look at its tenant's settings again until its turn.
- **Fix.** A turn also lapses once it has lasted ten times the wait for an idle one, which is 30 times as long as recent checks and at least 100 s. The cold Go check that we measured took 18 times as long as a warm one, so it keeps its turn. One that does lapse goes on, and gets twice its own length at its next turn.
- **Test.** `TestAHungCheckThatTriesNewNamesLosesItsTurn`.
