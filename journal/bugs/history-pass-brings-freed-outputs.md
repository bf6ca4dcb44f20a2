# The second pass of a copy brought outputs that nothing would delete

- **Who found it.** A model that tested the two passes, by reading.
- **How it showed.** Under `retain`, a store took its receipts from a peer that had freed their outputs, and its history from one that had yet to. It kept 90 pieces where its peer kept 39, for ever.
- **Cause.** The second pass took every piece of the shard and no receipt. Only a row that names a piece gets it deleted.
- **Fix.** It takes the pieces that its rows name, as the first pass does. A row now also never arrives before its body.
- **Test.** `TestHistoryBringsNoOutputThatTheReceiptsHaveLost` in [twopasses_test.go](../../internal/store/replica/twopasses_test.go).
