# A cancel left a campaign paused

**Who found it.** A tester of the fixes to the queue, a model that wrote none of the code.

**How it showed.** 'cancel' after the last run has ended keeps the pause, so retried runs never start.

**Cause.** The new test for a call that changes nothing forgot that a cancel also ends a pause.

**Fix.** It counts the pause.

**Test.** `faults/queue/cancel-leaves-a-campaign-paused.sh`.
