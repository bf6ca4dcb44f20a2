# How can a check be warm, and give the cold verdict?

## The problem

[Checks started cold](cold-checks.md), because nothing that a check leaves is known to be true. A required `go test` of eight packages took 129 CPU seconds at each landing, against 7 on a warm disk, and `npm ci` fetched everything each time.

## Any tool

| option | why not |
| --- | --- |
| a cache that only the trunk's checks write | the trunk's tests are agents' code too |
| a key that the operator writes, as CI has | a forgotten input gives a wrong verdict, and nothing tells |
| names and versions of what the step read | a prototype did this. The same bytes get a new version when they land, so each change to a lockfile ran the step twice |
| **what the step saw, by value** | chosen. Package `seen` |

Comparing a check's branch with a record makes the step's reads there, so the leader validates them and trusts nothing new.
The step's writes to the workspace are kept too. Without that, the most natural step, `npm ci`, would never be skipped.

Values are those from before the step's own writes. A listing leaves out the names that were looked up, which are compared by themselves: that is what makes it independent of those writes.
The first seeded test found that a typed write makes directories without a look at them. Such a step is not kept.

The first version had one digest for a whole record. A change that made the step read 50,000 paths would then have used up the read quota of every later check that compared itself with it. Names are now compared in the order of the step's reads, up to the first difference.

A check gets an overlay, even right after its own step, so that warm and cold take one path. A copy would cost as much as the cache is large.

Nobody knows what a step will see until it has run. So a check waits for another's step if both show the same to the last record, and only once. A step that hangs then holds up only changes like its own, but for a tenant's first.

## Go

A step that compiles reads every source, so its record never holds twice.

| option | why not |
| --- | --- |
| run it before each check, on a warm cache | exact, exit code included. But it links every test again, and every check then reads the whole tree and meets every other |
| keep all reads exact but those of `.go` files | a prototype did this. C and assembly can include a `.go` file, and any change to test data makes it cold |
| **run only Go's own tools, keep only what Go's keys cover, and let the step's outcome count for nothing** | chosen. The cache can then only save time |

So only a list of plain `go` commands qualifies, and `-exec=/bin/true` keeps `go test -run '^$'` from starting a test's `init`. It runs on a second branch, so that its reads are not the check's.
`gonative.go` has the rule for entries, for agents too. Agents share less, since they run tests and choose their own flags.

**A wrong guess** was that removing an entry's output removes the entry. Outputs are named by content, and vet's report of no findings is empty. The check wrote an empty output for another package, which revived the key, and a change that vet refuses landed. `setup-keeps-go-sound.sh` found it.

**Renewal.** Comparing how far the trunk has moved would take reading it. So the step runs again, on a copy of its last result, once checks have used eight times the CPU that this last took. That bounds its cost at an eighth. After a cold step, the factor is one.

## What it costs

CPU seconds for a run that adds a function and lands, in the sandboxes and the worker together. Each was followed by the same check on a local disk with a warm cache, on the same three cores of a busy machine.

| | first | later | the disk | ratio of each pair |
| --- | ---: | ---: | ---: | ---: |
| golang/tools, vendored: `go test` of eight packages, nine changes | 98 | 18.8 to 26.5 | 9.0 to 12.3 | 1.7 to 2.5 |
| zustand's sources: `tsc` after `npm ci` of 11 local archives, four changes | 7.3 | 4.5 to 5.2 | 4.4 to 4.9 | 0.9 to 1.1 |

The row for Go is from before [each check vetted the project itself](bugs/setup-hides-a-file-from-vet.md), which adds to it.
Once each check vetted the project's own packages, three more pairs gave 2.0 to 2.7: 18.7 to 19.4 against 7.3 to 9.3.
Go on the disk also repeats the results of tests that did not change, which a check never does. Python was not measured.

Built later: [sending checks to workers that are warm](warm-in-other-languages.md#which-worker), and [a faster `go test` for agents](sharing-vets-facts.md). The worker's own work of comparing and copying is not charged to the run.
