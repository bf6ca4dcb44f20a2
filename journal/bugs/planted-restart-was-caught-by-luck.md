# A planted bug was caught only by luck

**Who found it.** A full run of CI.

**How it showed.** `TestPlantedBugsAreCaught` found no seed in 100 that catches a lost worker which commits a restarted run. It had passed before some changes to admission and the ledger.

**Cause.** The story was weak: 2 of its first 300 seeds caught the bug, so any change of timing could move both past the hundredth. Its runs were short, and had mostly ended again or gone stale by the time that the worker came back.

**Fix.** The story also has runs that think for 6 s and only add to a counter. In half of its seeds the worker is cut off from the sequencers and not paused, so that it has commits to repeat. Now 11 of 300 catch the bug. The seeds, their number and the symptom are as before.

**What failed.** Runs that think for 1 s left it at 2 of 300. With those, a short cut before the pause gave 5, and the cut in its place 8.
At 11 of 300, about one change of timing in 40 will still leave no seed in the first 100.
