# Edits are byte splices, rebased by the sequencer

## The problem

A 1 MB lockfile that takes 240 commits a second cannot be logged whole, and each of those commits started about
1,000 commits ago. Something has to combine them before the commit point, without a format's parser in the
sequencer or after it.

## The options

**Records with stable ids.** A merged file is an ordered map of opaque records, and an edit names ids. This was the
starting design. It was rejected on paper and not built:

- An imported file is plain bytes. Its first edit would have to ship a layout for the whole file, and so would the
  first edit after each replacement or change of rule. Two such first edits race.
- Every store, checkpoint and cache would hold an id for each record, and workers would have to fetch them.
- The sequencer would not know a file's size after an edit without holding every record's size, yet the size limit
  has to be settled before the commit point.

**Splices against a base version**, with offsets carried over the splices committed since. One central order means that
only one transformation is needed, and none of the convergence properties that make operational transformation hard.
Any bytes can be edited at once, stores keep no ids, and the new size is a sum. This is what was built.

## What it costs

- The sequencer keeps each hot file's recent splices (offsets and names, not bytes) for as long as an attempt may
  have forked before them, and they are part of its snapshots. Appends need none.
- A rebase depends on how far behind the edit is. Measured for one commit that is 10,000 edits behind, on a busy machine:

  | how the offset is carried | scattered keys | all at one place |
  | --- | ---: | ---: |
  | one edit at a time (the block sizes set out of reach) | 174 µs | 199 µs |
  | past blocks of 16, 256 and 4,096 edits that it does not touch | 8 µs | 247 µs |
  | also past blocks of insertions that all sort before it | 8 µs | 4 µs |

  At 2,400 commits a second the first row would take 40% of the sequencer's one thread. The second row was the first
  design, and forgot that a changelog's items all go in at one offset.
- Offsets know nothing of syntax. Commas, nesting and sorting have to be expressed in names and in an order for
  insertions that meet, and it must hold that splices never collide unless their names do, because reservations hold
  only names. The race tests check that on every attempt.

## Typed edits on a rope

`SetEntry` is a binary search, which is wrong on a file that is not sorted, and anyone can import one. Trusting the file
would repeat keys silently, and scanning it would make the cost follow the file. So each subtree of the rope remembers
that its lines were found in order, and a new version rechecks only the nodes that a splice made: under 100
comparisons for an insertion.

`SetLine` means a number, and a rewrite cannot know what its lines' numbers will be when it commits. So every rewrite
writes one reserved name that every `SetLine` reads, even a rewrite that keeps the count.

## The time of each step

Times are from `go test -run - -bench . -cpu 2 ./internal/base/rope ./internal/workspace/{edit,merge,merge/policy}`, on a 32-core AMD EPYC that was
oversubscribed by other work, so they are upper bounds.

| step | where | time |
| --- | --- | ---: |
| `SetEntry` in a sorted `key=value` file of 1 MB, and of 10 MB. It logs 106 and 108 bytes | worker | 45 µs, 57 µs |
| Turning a rewrite of a 1 MB file into an edit under `lines`, `keys` and `changelog` | worker | 8 ms, 22 ms, 44 ms |
| Committing an edit that is 10,000 others behind: an append, scattered keys, items at one place | sequencer | 0.5 µs, 8 µs, 4 µs |
| Applying one splice to a file of 1 MB, and of 100 MB | store, worker | 5 µs, 6 µs |
| Finding a file's rule among 10,000 literal paths | worker | 0.2 µs |
