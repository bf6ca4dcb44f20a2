# Runs' output got their neighbours killed

**Who found it.** A tester of behaviour under load, a model that wrote none of the code.

**How it showed.** 192 runs each printed 8 MB on a worker of 2 GiB. Another tenant's run was killed for memory, or the worker was.

**Cause.** Output stayed in the worker's heap, uncounted, and was copied to be staged. Input was bounded only for each tenant, whatever the worker's size.

**Fix.** Output goes to a spill file in batches of 256 KiB, and is followed and staged from there. A batch that the disk refuses is borrowed from the tenant's share of memory. If that refuses too, or the disk damages it, a notice takes its place.
A run keeps one batch in memory, and its last MiB once it has passed the limit. All runs' input shares an eighth of the worker's memory.

That was not enough: the runs ended together, each read 8 MiB back to stage it, and the worker reached 1.2 GB. So a worker now has about 48 large requests on their way to the stores, and one for each tenant and store besides.

**It still failed on a busy machine.** With a load average of 80 to 130 on 32 cores, and up to six copies of the script at once, it failed 7 times in 15. Four times the quiet run lost its process for memory, and three times it had no receipt within the script's two minutes.
One of those failures, in 3 runs, was of 3b989e24. The kills came after the other runs had ended, so the worker's own memory is the likely cause, but it was not traced. No fix was tried. It was first put down to overload alone, but then failed at a load of about 22. Side by side, it failed 3 of 4 runs at 3b989e24 and 1 of 4 at 2925db12, so it is older than the fixes between those.
The script was then listed as a race that may fail. That took away its guard of the first fix, so it was undone, and the script must pass.

**Traced, and mended in part.** Heap profiles were taken while 100 such runs ended together, with three copies of the script on five busy cores. Of 427 MB live, 136 were the runs' last frames, 114 a second, encoded copy of those, and 72 buffers for reading batches back, of which each run made three sets.
The stored form now encodes those frames as it is read, and the buffers are pooled. In turn with 0.5, the worker's peak was 848 to 1,116 MiB in six trials, against 1,126 to 1,151 in three, and a trial took 83 to 88 s, against 99 to 118. All nine passed. Of six earlier trials of 0.5, two lost the worker.

**The collector's target** was the next suspect. About 400 MB is live, so the heap grew to twice that, whatever the sandboxes held. Its limit now follows the memory that can be taken before a run would be evicted, and garbage is collected before any is. `HeapIsTight` goes by the fixed size.
That this would end the fault was a wrong guess: alone, it failed four trials in six. Each time the worker was given up for lost, which is why the quiet run was a minute late.

**The cached pages of the spill files** were the other cause. They count as free, and 1.5 GB of them filled the container. The worker then spent about 70% of a core in the kernel, with its threads in `shrink_node`, as each page that they wanted set off a search of the container's cgroups. It met the limit 127,000 times in 45 s.
Once spills pass a quarter of the free memory, output now gives its pages back as it is written and read. In the one trial that was watched, the limit was then never met. The price is that a worker in that state waits for its disk. Branches' own spills keep their pages, since they are read in any order.

Three or four copies ran at once on three cores, on a machine with a load average of 57 to 270. The larger quiet runs had weights to match.

| the quiet run holds | before | the heap's limit alone | the pages alone | both |
| --- | --- | --- | --- | --- |
| 700 MB, as in the script | 6 of 6 passed, in 95 to 116 s | 2 of 6, in 118 to 153 s, beside other tests | | 12 of 12, in 85 to 88 s |
| 1,000 MB | 0 of 1 | 1 of 1, in 123 s | 4 of 4, in 86 to 87 s | 4 of 4, in 86 to 88 s |
| 1,200 MB | | | 0 of 2 | 2 of 2, in 89 and 113 s |

The quiet run sleeps for 80 of those seconds. So the script itself did not fail before in this series, and the gain shows in its time and in the larger runs.

**Test.** `TestTheHeapGrowsOnlyIntoWhatIsSpare`, `TestSpillsGiveBackTheirPagesOnlyWhenTheyCrowdTheMemory`, `TestOutputNeedsOnlyItsLatestBatchesCached`, `TestOutputThatWaitsToBeStagedIsNotHeldTwice`, `TestTheStoredFormStaysWhileOutputGoesOn`, `limits/verbose-runs-kill-their-neighbours`, `TestLongOutputLeavesMemoryOrIsPaidFor`, `TestTenantsShareTheRoomForInput`.
