# `chaos` verified a damaged store before its first scrub

- **Found by.** A model, with `chaos --seed 14` and nine faults, of which `damage:store` came last. Another model traced it.
- **How it showed.** A `verify` violation that named a damaged body. With `--only damage:store`, 2 of 15 seeds showed it. The same seed does not always harm the same bytes, and 0.5 passed 6 trials of 6.
- **Cause.** A store is `up` with flipped bits that nothing has met, as the manual says, and its first scrub begins 15 s after it starts. `chaos` took `up` for healed, so `verify` could be the first to read those bytes. It passed only when the load or the checker had read them, or no body was hit.
- **The store does what it should.** With one sector of a body zeroed on one of three stores, `verify` failed 2 s after the start, with no scrub done. On a cluster left alone for 18 s, the store had scrubbed and replaced the piece, and `verify` passed. 0.5 gave the same.
- **Fix.** Before it verifies, `chaos` waits until each store that it damaged has scrubbed since its start, and serves. One that does not within 90 s is a violation. `verify` still runs once, and any finding counts. A trial may take some 15 s longer.
- **Not chosen.** Verifying again after a failure would let `verify` do the store's finding for it. Waiting under load was tried, but lengthens the record that the other judges read.
- **Test.** `TestADamagedStoreIsVerifiedOnceItHasScrubbedAndMended`, against a mock store.

This changes a checker, and nobody but its author has reviewed it.
