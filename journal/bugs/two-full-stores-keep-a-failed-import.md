# Two full stores keep a failed import

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** Each of three stores was restarted during an import that was too large for them. Once it was given up, two stayed full, and every run was refused with `disk`. Reads and `verify` worked. Release 0.4 has it too.
- **Cause.** A store deletes an import's bodies only after applying its end, and must first fetch the bodies of every chunk that it missed. A full replica starts afresh only if both others are sound.
- **Fix.** A store that cannot apply the log, for any reason, reads ahead in it (`store/replica/ahead.go`). It skips the chunks of each run that ends with no commit, and collects what that run stored, but for the shard of its output. Missing bodies start this too, since a peer may have collected them, or the store itself before a restart. Letting two replicas start afresh was rejected: commits would have one copy.
- **Cost.** While it is stuck, a store is sent the whole log once, and not only its shards' part.
- **Test.** `faults/store/two-full-stores-keep-a-failed-import.sh`, `TestStoresPassAFailedImportWhoseBodiesAreGone`, `TestReadingAheadFreesFailedRunsAndChangesNoAnswer` and `TestARunThatFailedInAnotherLogIsNotSkipped`.
