# A wrong clock freed the history under `retain --age`

- **Found by.** The author named the first case. A tester, a model that wrote none of it, found the second by reading.
- **How it showed.** If the leader and one store were a year ahead, as on one machine, everything but the head was freed. If a leader was far behind for a moment, a store could name its commit as old, which freed every version before that too.
- **Cause.** An age was the difference of two wall clocks.
- **Fix.** The log has a timeline: up to 129 pairs of a head and a time, by a clock that is set with the age and then runs only while a leader does. A jump counts as a second. Versions from before it began count as made then. A change of the age keeps the timeline.
- **What it costs.** Time that the cluster is down does not count, a failover loses up to ten minutes, and versions are freed in steps of a 128th of the age. All three keep more. Letting the clock catch up would let a wrong one free too much, only more slowly. A majority of clocks is no help on one machine.
- **The first fix fell short.** It still dated the earlier versions by their receipts, so a clock that was a year ahead when the age was set freed all ten in a test. No stored time can be checked afterwards, so the stores no longer date anything. The price is that a first `retain --age 30d` frees nothing for 30 days.
- **Test.** `TestVersionsFromBeforeAnAgeWasSetAgeFromThen`, `TestAnotherAgeKeepsTheTimeThatWasCounted`, `TestNoWrongClockFreesAVersionEarly` and `TestAgingGoesOnAcrossFailoversAndThenLeavesTheLogIdle`.
