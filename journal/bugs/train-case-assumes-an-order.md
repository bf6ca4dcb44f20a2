# The train's failover case assumed an order

**Seen.** `checks/train-survives-failover` failed its set-up in one run of CI, after passing in three.

**Cause.** It started six runs and waited until the sixth waited for its turn. Nothing promises that the sixth reaches the train last: on the other worker it can be first, and the first never waits.
With the history printed, 4 of 40 runs failed, and in each the sixth run had landed first and all six had landed once. So the case was wrong, and the product was right.

**Fix.** The case kills the leader once any run waits, and then the worker of the last in line. Its runs, check, times and verdicts are unchanged. It passed 60 of 60 runs, ten at a time.
