# A late cancel killed the retry

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** Python's campaign calls are not fenced: a cancel() that the client gave up on (stalled link) arrives after retry() and kills every retried run.

**Cause.** Python sent no position for the fence.

**Fix.** It asks for one before each try.

**Test.** `faults/queue/late-cancel-kills-the-retry.sh`.
