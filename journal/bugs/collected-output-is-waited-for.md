# A collected output was waited for without end

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading. It was shown in a Go test, and not on a running cluster.
- **How it showed.** Under `retain`, an output, kept changes or a snapshot could be collected after its receipt was read. Every store then said that it was behind, which a reader waits out.
- **Cause.** A store could not tell a piece that it had yet to get from one that it had deleted.
- **Fix.** The read names its run, and the store looks at that run's receipt. A worker that reads an image's part already looks at its key again each minute.
- **Test.** `TestAnOutputThatIsCollectedWhileItIsReadIsNotWaitedFor`.
