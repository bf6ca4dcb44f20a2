# A copy fills a disk for good

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** A new store with too small a disk copied until no byte was left. It then could not delete the shards that had moved away again.
- **Cause.** Only staging measured the disk before it wrote. Copies, repairs and the log went by a level that was up to 250 ms old.
- **Fix.** Every write asks one function first (`store/room.go`), which also counts rows that are not flushed yet. What can wait stops where the disk is full. The log and compactions, which may free space, go a little further.
- **Test.** `faults/store/copy-fills-a-disk-for-good.sh`.
