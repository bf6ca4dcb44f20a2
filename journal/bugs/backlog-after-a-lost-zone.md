# A backlog builds after a lost zone

- **Who found it.** A model that wrote the code, in [a trial on 222 machines](../forty-thousand-a-second.md#the-third-trial-with-sandboxes).
- **How it showed.** It also shows on five cores of a busy machine, with 12 stores in three zones and half a core for each sequencer. The load was `bench tidewater --agents inline --scale 0.05 --rate 1000`.
  The leader's zone was killed with 9,000 runs live. There were 13,000 when repair began, and 34,000 a minute later. The copies took under 20 s, and the one follower kept meeting its CPU limit afterwards.
  In a second trial, beside other tests, about 1,700 runs were left five minutes after arrivals stopped. The oldest had made four or five attempts, 1,383 waited for one holder, and one landed about every 7 s.
  Both trials were stopped before they drained, so the checker judged neither. There was no trial without the fault.
- **Cause.** One is that the follower parses the log again for each store that is over 256 batches behind. Why the last runs go one at a time was not traced. Sixth attempts share one token, which would do that.
- **Fix.** Stores that catch up [share each parse, on a quarter of the cores](../repair-and-the-feed.md). That was measured with `fleet`, and the trial on 222 machines has not been repeated.
  The slow tail is still a [known issue](../../docs/known-issues.md).
- **Test.** `TestAFollowerParsesTheLogOnceForAllStoresThatCatchUp` and `TestTurnsGoToTheHindmostAndTheForemost`.
