# Passing a flood's line filled the leader's thread

- **Found by.** A model that also wrote the fix found it when one seed of the model of shares, 73012 with no faults, did not end.
- **How it showed.** With about 900 runs of one tenant in line for a file, a second of the model took seven seconds of the deciding thread, and more with each. 9887434 did not finish that seed in 40 s either.
- **Cause.** A run that outranked them was let past one at a time. Each time it was woken, and looked through the line again, and for each there through a list of those that it had passed.
- **Fix.** It passes all that it may in one step, and those are kept in a set. The seed now takes 11 s, and 200 other seeds give the same summary as before.
- **Test.** `TestARunPassesAFloodsWholeLineInOneStep`, which compares allocations at two lengths. It was not shown on real processes.

It first looked like an endless loop, but no one step was longer than 938 wakings. The test's first form passed on the old code: it measured a second run, which stopped behind the first. None of 1,200 more seeds took 40 s.
