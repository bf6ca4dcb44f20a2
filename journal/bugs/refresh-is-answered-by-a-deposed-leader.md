# A deposed leader answered a refresh

- **Who found it.** A tester of the ledger, a model that wrote none of the code.
- **How it showed.** When a worker is cut off together with the leader, refreshes begun up to a second after the majority acknowledged a commit still succeed, print nothing and keep the old content.
- **Cause.** The leader answered a check that found nothing before a majority had confirmed that it still led.
- **Fix.** No reply goes ahead of the log. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/ledger/refresh-is-answered-by-a-deposed-leader.sh](../../faults/ledger/refresh-is-answered-by-a-deposed-leader.sh), and `TestNothingIsAnsweredAheadOfTheLog`, which replaces a test that demanded the early answer.
