# Staging forgot what it had filled

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it showed.** [A run that is too large](large-run-keeps-the-stores-full.md) still kept the stores full until it was killed, if there were four of them or one restarted.
- **Cause.** Staging starts again when a shard moves or a store restarts, and stores that fill up move shards. The count of earlier bytes then began at zero, and so did the 40 s.
- **Fix.** Both now last for the whole call (`storeclient/filling.go`). The 40 s start again only when some store takes more than it ever had. Keeping only the count mended the restart, but not the case of four stores.
- **Test.** `faults/store/large-run-keeps-the-stores-full.sh`, cases `moved` and `restarted`.
