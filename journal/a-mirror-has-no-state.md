# A mirror has no state

**Problem.** A team's people stay on their git host. A hand-made loop of fetch, import, export and push put a broken master there, and added 34 merge
commits for 35 of people's. One conflict stopped it, and a directory could not go back as a repository at all.

**The rule.** The host's branch only moves forward, to the files of a head of the workspace that has imported all of it. A head is never within a batch.

## Where its position is kept

| option | verdict |
| --- | --- |
| A file beside the clone | Not built. It is lost with the machine, and a kill can come between a push and the write |
| A context key for each push | Not built. It has the same gap, and is a commit that the required check would run on |
| A hidden ref on the host | Not built. It is a second push, to a name that a host may refuse |
| **Nowhere: the import's note and the export's trailers** | chosen. Each lands with what it describes |

Two mirrors need no lock. Their imports both read the notes, so one plans again and finds nothing to do. The host takes only one of two pushes that differ.

## No merge unless both sides moved

An export joins each import as a second parent. Pushing that would follow every person's push with an empty merge. So an imported commit whose files
are exactly its version's stands for that version, and the next export starts from it.

That broke `revert`, which takes away the import's note. With no export on top, the mirror saw a commit that the workspace lacked, and imported it again.
A search of the log for that import [was not enough](bugs/mirror-forgets-its-last-import.md). Each import now also sets one key for its directory, which no revert changes.

## A forced push

| option | verdict |
| --- | --- |
| Merge as usual | The dropped commit's content goes back to the host, and it is often a secret |
| Import the difference between the old tip and the new | A push from a stale clone would undo landed runs |
| Block, and offer the workspace's side | The offer has the secret too. With a mistyped URL it has another customer's code |
| **Block, offer nothing, and print the import that accepts it** | chosen |

Our first version still pushed the dropped commit after that import. The note named it as a base, and the search for a starting point followed that.
Dropped exports cannot be told from those not yet pushed, so they go again.

## A directory as a repository

The client filters the replay. A mirror asks only for the versions that the directory's log names, so a busy neighbour costs it nothing. `export --git --prefix` reads them all.
A message may describe any of its commit's files, so a wider commit loses it. With a token that may read only the directory, the client could not tell, and the gateway now says so.

A quiet directory's last export is soon older than `retain`. If its files are still those just before the next change that is kept, the history goes on from there. Otherwise the mirror squashes.

An export whose version was freed is trusted by its cluster's name. After a restore under the same keys, that took an export of the lost commits for one of the new history's,
and the mirror would have pushed a tree without them. Such a cluster's exports now name their history.

## Measured

Single runs of `mirror --once` over HTTP on loopback, on three cores of a machine with a load of about 150, with one node of each role. Flask's tenant had a check that parses its sources.

| | flask: 236 files, 5,566 commits | golang/tools: 3,021 files, 11,157 commits |
| --- | ---: | ---: |
| the first round, with the clone | 1.7 s | 6.4 s |
| nothing new | 0.2 s | 0.3 s |
| a person's commit | 0.8 s | 1.5 s |
| a run's commit; squashed | 0.3 s; 0.3 s | 0.5 s; 0.6 s |
| both | 0.9 s | 1.5 s |
| nothing new, from an empty folder | 1.2 s | 5.6 s |

Under 35,229 commits in 20 s and four pushes, a mirror of golang/tools pushed five times, three of them squashed, and ended equal. Beside that history, flask's round for one run took 0.3 s.
Each push leaves a note, which every round reads: a round took 0.4 s after 3 pushes, and 0.7 s after 300.
Git was asked about every revision since the last export, and now only about the newest. With 10,000 made-up notes and a load of about 170, four rounds with a person's commit took 2.2 to 3.4 s before, and 1.1 to 1.7 s after.
The notes are still all read, in any round with something to do. They cannot go: a revert needs its import's note, and an export needs to know which versions came from git.

An export of those 35,239 commits that was killed after 4 s had kept 4,793. Its branch moves after 2 s, and then after twice as long each time, up to 30 s.

**What it cannot do.** A push must have all of the host's tip, checked. So while people push faster than the check runs, runs' commits wait.

## Runs that a restore has lost

The host may be ahead of the archive. Importing those commits gives a run's files without its receipt, counters or messages, and [its id lands again](bugs/mirror-repeats-lost-runs.md). Only the last option was built.

| option | verdict |
| --- | --- |
| Push only what the archive has confirmed | It does nothing for `--at` or a lost object, and a dead archiver would stop every mirror |
| Import each commit under its run's id | A squashed or wider commit names no run. A queued run starts again before any mirror does |
| Push a commit that undoes them | Sound with nobody asked, but it takes out what may be the only copy of the work, and what people have built on |
| **Refuse by name, in every import** | chosen. The operator reverts a commit in git, or uses up its id, and then accepts the rest |

A backup has no receipts at all and promises nothing about ids, so after its restore the mirror imports as before.
