# Hot things that cost more as the cluster grows

Three things grew with the number of workers or runs, and not with the work: a large directory's listing, a hot merged file, and a popular file's change.
All figures are from three cores of an overloaded machine. They are CPU times or counts, one run each unless a range is given.

## A large directory

Listing an unchanged directory of 5,000 names allowed 40 to 120 runs a second, although workers cache listings.

**Why the cache missed.** A worker learns what has changed only from the replies to its reads. A run forks at the head, which is newer than the last reply, so its first read always goes to a store.
A lookup then says which version it has, and costs two bytes. A listing could not say so. It was scanned from the rows, since a store's rosters stop at 256 names.

| option | why, or why not |
| --- | --- |
| ask for the change log first, then use the cache | On paper. That is rationed, since it grows with workers times commits. And an edit of any one file would end the whole listing |
| a table of each directory's last change | On paper. It has the same weakness, and busy directories would collide with quiet ones |
| larger rosters | On paper. They still send every name to every run |
| **the change log keeps each path's last name, and a store sends a patch** | chosen |

A patch holds the entries of the names that changed between two versions, in either direction. A worker's runs share one slice while the patch is empty.
The store also keeps the listings that it has had to scan, and patches those for a caller that has none. The listings with removed names, which [date folders](folders-and-make.md), go both ways too.

| `BenchmarkListingALargeDirectory`, µs | store | worker |
| --- | ---: | ---: |
| scanned from the rows | 7,800 to 8,500 | 2,400 to 2,500 |
| the store's kept listing alone | 830, or 1,450 after a change | 2,500 |
| a patch, with no change | 2 | 1 |
| a patch, with one file changed | 3 | 40 |

A real cluster ran 60 inline runs a second, each of which listed the directory and wrote a file elsewhere. These times include all that idle nodes do.

| µs a run | stores | workers |
| --- | --- | --- |
| before | 7,360 to 9,450 | 6,140 to 7,480 |
| now | 2,090 to 2,990 | 2,570 to 3,380 |
| now, listing one name | 2,490 to 2,570 | 2,180 to 2,220 |

So the stores' part is gone. A worker still spends 0.4 to 1.2 ms on giving the names to the agent, and on the script's use of them.

**What is left.** A shard's log holds 8,000 to 16,000 changes, and a patch 1,024 names. A worker that has not listed for longer gets the whole listing once. A store keeps none of more than a page, or about 9,000 names.

## A hot merged file

### Versions by bytes

A store kept eight versions. With more readers than that, each page of a whole read was built again under the file's lock.
It now keeps the versions on the way to each one that is read, up to twelve times the file's size or 128 MiB, and counts what they share once.

| `BenchmarkAHotFile`: a whole read of 10 MB, ms | before | now |
| --- | ---: | ---: |
| one reader | 33 | 23 |
| among 4 | 28 | 9 |
| among 16 | 165 | 8 |

**A wrong guess.** We first kept every 16th version, and each one that was asked for. Those had about eight edits' nodes of their own, which crowded out the rest, and an edit with an excerpt took 180 to 270 µs.
A version costs mostly its one leaf, however far apart the kept ones lie. Keeping every one brought that to 130 µs.

Replaying now also checks that each edit's number follows the last. Only the size was checked, which a lockfile's edits often leave as it is.

### Goroutines

Readers that waited for the lock could take all of a store's goroutines. One file's reads now get half as many as there are cores, which is a quarter of them. The rest wait without one, in their tenants' turns.
A test counts this. Its effect on lookups' latency was not timed.

### Excerpts

Each worker read the file whole and then applied every edit, for 10 µs each. At scale 10 that is 10 GB at the start, and then 12 cores.

| option | why, or why not |
| --- | --- |
| a rope whose unknown parts are fetched when touched | On paper. Any operation of a rope could then block or fail |
| the store makes the splice | On paper. A second get or set, and every refusal, would need a second copy of the draft's logic |
| **the store sends the first line and the key's line** | chosen. They are a sorted file themselves, so the same draft works on them |

Any other use of the file fetches it whole, and makes the sets again on that. So do a 17th key, and a value that would end the file's order.
The key travels in a read of no bytes. A store of 0.5 answers with nothing, which means to read the file whole.

In `hot-files --variant keys --hot-only --scale 10 --rate 400`, every run edits the 10 MB file. Old and new ran side by side, twice, with eight workers.

| µs a run | stores | workers |
| --- | --- | --- |
| before | 498, 500 | 1,526, 1,469 |
| now | 646, 619 | 1,394, 1,312 |

So the two ways cost the same at about eight workers, and with fewer the new one is dearer by up to 0.15 ms for each such run. Its cost has no term for the number of workers.
With 1,000 of them, the old way took an estimated 10 ms for each edit. That was not run.

**What is left.** Files of up to 256 KiB, open branches, programs that use the mount, `SetLine`, and formats other than sorted key=value lines still use the whole file.

## Storms

A change to a popular file dooms up to a third of all attempts. Gateways told them all in one round, and every one of those sandboxes would start again at once.
A gateway now tells each worker of a 32nd of its attempts in a round of 0.1 s, or four if that is more, oldest run first. A kill or an overridden reservation is told at once.

The load model uses the same pacer, with `-workers`. Its workers are never short of cores, so it shows what pacing costs, and not the waits that it saves.

| load model: at once, paced | most lost in 200 ms | attempts | paid passes | added wait p99, s |
| --- | --- | --- | --- | --- |
| `tidewater`, scale 0.5, a 16th or eight | 2,609, 1,441 | 1.168, 1.168 | 1.157, 1.158 | 18.3, 18.3 |
| the same, **a 32nd or four** | 2,609, 812 | 1.168, 1.168 | 1.157, 1.159 | 18.3, 18.2 |
| `tidewater`, scale 1, another seed | 5,221, 1,769 | 1.164, 1.162 | 1.151, 1.150 | 20.8, 20.4 |
| `tidewater`, scale 0.05 | 349, 105 | 1.178, 1.176 | 1.167, 1.170 | 19.8, 20.2 |
| `long-branches`, scale 0.25 | 500, 339 | 1.033, 1.033 | 1.036, 1.037 | 33.5, 33.2 |
| `coding-agents`, scale 0.05 | 44, 42 | 1.251, 1.251 | 1.255, 1.255 | 1,404, 1,404 |

At scale 1, 800 runs arrive in 200 ms. So the worst storm is now twice that, where it was six times. A slower pace was not tried: a doomed agent may already work on for 3.2 s.

Real clusters with inline agents ran side by side, before and after all of this entry.

| before, after | attempts | added wait p99, s |
| --- | --- | --- |
| `tidewater`, scale 0.03 | 1.16, 1.15 | 12.8, 12.3 |
| `long-branches`, scale 0.03 | 1.02, 1.02 | 6.4, 6.3 |
| `coding-agents`, scale 0.01, pace 0.02 | 1.23, 1.24 | 26.7, 26.7 |

Both trials of `coding-agents` failed the checker. We ran the new one again to see why: four windows fell short of a fair share, at 72 to 78%, and no answer was wrong. The old one's cause was not read.

## The commit path

We profiled `commit-path` for a large gain in the stores or their client, and found none. Stores took 303 µs a commit, and workers 392.
System calls are 30% of the stores' time, applying the log 15%, lookups 12% and Pebble's flushes 7%. Lookups are 16% of the workers' time. Nothing was changed.
