# One lost race cost a run its time limit

- **Found by.** A model that wrote none of the code, while it traced a backlog at the brief's size.
- **How it showed.** A run read 700 files in a second, lost once, and was killed at its limit of 25 s. Its receipt said that it had waited for 24.9 s.
- **Cause.** An attempt that holds by age asked for each key alone, and a wait of under 50 ms counted against the limit.
- **Fix.** In a stream of files it asks for the next ones too, doubling. No wait for a reservation counts. An agent cannot use that to work for ever, since each such call is for a new read, and reads have a quota.
- **The same mistake in the leader,** found by reading. It kills a holder two minutes after its limit, in case the worker has failed, and counted every call that it granted at once. So 3,000 calls of 40 ms used up that slack. It now counts from the last call that it granted.
- **Tests.** `TestManyShortCallsForKeysUseNoneOfATimeLimit`, `TestAStreamOfFilesIsHeldInFewCallsAndNotFarAhead` and `TestWaitsForReservationsUseNoneOfTheTimeLimit`.
