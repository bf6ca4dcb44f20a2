# A store between its two passes called a kept file gone

- **Found by.** A tester of the core, a model that wrote none of the code.
- **How it showed.** Under `retain`, with one emptied store, `export --at` failed and a live run was killed, over a file of a version that was kept.
- **Cause.** The file was written before the horizon and replaced since, so its row comes in the second pass. A missing row was judged by the horizon first, and that answer is final.
- **Fix.** A partial shard passes on any failed read of an older row to a peer. It goes by its position before the read, since the second pass may end during it.
- **Test.** `TestAnEmptyReplicaServesTheCurrentStateBeforeItHasTheHistory`.
