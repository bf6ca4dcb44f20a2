# A leader that had been paused answered a refresh

- **Who found it.** A tester of refresh, a model that wrote none of the code.
- **How it showed.** After a machine with the leader and a worker pauses and resumes, the deposed leader answers a refresh, which misses a commit that was acknowledged before it.
- **Cause.** The leader answered a check that found nothing before a majority had confirmed that it still led.
- **Fix.** No reply goes ahead of the log. See [confirmed-answers](../confirmed-answers.md).
- **Test.** [faults/refresh/paused-leader-answers-a-refresh.sh](../../faults/refresh/paused-leader-answers-a-refresh.sh), and `TestNothingIsAnsweredAheadOfTheLog`, which replaces a test that demanded the early answer.
