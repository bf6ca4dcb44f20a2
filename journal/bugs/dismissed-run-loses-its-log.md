# A run that was killed for fairness lost its log

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** The run had no log, and its page showed 0 ms for CPU and waiting. Its hint, "Read less", did not fit a run that had reserved one file.

**Cause.** The leader wrote the receipt by itself, and only the worker has the rest.

**Fix.** Once a run holds by request or has the token, its worker keeps a call open at the leader. The leader answers that to have the run ended, and kills it itself after a second. A worker of 0.5 opens no call, and its run is killed at once.

Two other ways were not built. A heartbeat's reply comes too late for the tenant that waits. Letting go of the files first would leave a sixth attempt with stale reads, if the leader then failed.

**Test.** `faults/reservations/dismissed-run-loses-its-log.sh` and `TestAWorkerThatListensIsAskedToEndAHolderAndNotWaitedForLong`.
