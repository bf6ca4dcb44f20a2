# Space that was never given back, or taken twice

## Output and kept changes

They were stored for ever and outside every quota: a tenant limited to 1 MiB could store any number of 100 MiB dry runs.

- **The charge is in the log record**, and not worked out from it, so records from before replay to the same totals.
- **It is given back when the horizon passes the run.** The ledger keeps at most 256 charges for a tenant, and joins those that lie in one
  span of versions. In a test of 50,000 versions nothing is freed early, or later than a tenth of what is retained.
- **Stores free it one pass late.** With `retain 1` on a busy cluster the horizon passes a run at once, before its caller has read the output.
- **Stores walk the receipts, a bounded part in each pass.** An index by version would cost a row for each run that prints, and would miss
  older data. The price is that freeing lags by a pass for each 131,072 receipts in a shard.

We expected that to be enough, and the store still stayed 100 MiB larger. The bytes were in the segment in use, which closes only at 256 MiB.
A scrub now closes it early if it holds 16 MiB and is mostly garbage, and the store is back to its old size within 45 s.

## The same body again

`chmod` and then `mv` of a 100 MiB file stored it twice more on every replica.

| option | why not |
| --- | --- |
| The commit names the old body | A body has one owner on one shard, and collection, copying and staging proofs all rest on that. A move to another directory changes shard |
| The worker hints at the old piece | Needs the branch to track origins, misses `cp`, `revert` and `apply`, and compaction would undo it |
| **A store links a piece to equal bytes that it has** | chosen: nothing outside the segments and the scrub changes |

The two commands now add under 1 MiB to a store. Only the last option was built. Its limits: the bytes still cross the network, a store that does not hold
the old body writes it, and pieces of 64 KiB or less are never linked, so that small reads stay one read. The index is in memory, since forgetting costs only space.

The danger is a scrub that deletes a segment just as a link is made to it. Three guards prevent that: a link with no row yet spares its
target, a restart finds such links again, and none is made to a segment that is being emptied. With any one removed, a test in
`internal/replica/share_test.go` fails.

## The settings of collection

A pass empties and deletes the segments that are less than half live, or on a disk that is low, those that are a sixteenth garbage. It takes the emptiest first, and only
as many at a time as the disk has room to move. It looks at 131,072 receipts of each shard, and the next pass goes on from there.

To write links, a store remembers where its last 250,000 to 500,000 large pieces are. It learns them again as it scrubs after a restart.
