# A restarted gateway started a queued id

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** Asking a gateway that has just restarted for a queued run's id starts the run at once, so a campaign's release lands before the test that it comes after.

**Cause.** It looked in a directory that it had not yet read.

**Fix.** A gateway reads the queue once before its first run. By reading, one that stalls and misses an announcement could still do so.

**Test.** `faults/crossings/restarted-gateway-starts-a-queued-id.sh`.
