# The connectors threw away a snapshot's news

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** From a stale snapshot, work on old input landed, and the model never heard of its dropped edit.

**Cause.** Both scripts refreshed first, and used the result only in a repair.

**Fix.** They add it to the task. The prompt goes through standard input, since an argument holds only 128 KiB.

**Test.** `faults/clients/connector-hides-a-snapshots-news.sh`.
