# A copy was unchecked after 32 terms

- **Who found it.** The model that fixed [a copy that hid a store of another log](copy-hides-a-store-of-another-log.md), by reading. Another showed it in a Go test, and not on a running cluster.
- **How it showed.** A shard with another log's commits merged in a peer's rows, if there had been 32 elections since. A copy that changed peers also took pages from two logs, and a shard that had refused the log still gave pages.
- **Cause.** A position listed only its last 32 terms, and an unknown term counted as a match. Each page was compared with the shard's old position, and never with the first page's.
- **Fix.** A term that leaves the list becomes a row of the shard, so copies carry it. Each request names the furthest index of which the asker has rows, and the peer answers with its term there. A shard that has diverged gives no page. Listing every term in the position was rejected, since each batch of rows saves all positions.
- **Cost.** One small row in each shard for each election, kept for good. What release 0.4 logged has no terms, and is not checked.
- **Test.** `TestACopyIsCheckedHoweverManyTermsWereMissed`, `TestACopyTakesAllItsPagesFromOneLog` and `TestAShardThatHasDivergedIsNotCopied`.
