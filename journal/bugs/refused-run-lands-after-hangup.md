# A run was reported as refused, and then landed

**Who found it.** A tester of the admitted bugs, a model that wrote none of the code.

**How it showed.** `run --id` died with its terminal while the run waited. Asking again exited 4, and the first request then committed.

**Cause.** An unknown outcome was noted only after the call had failed, which a dead process never sees.

**Fix.** Each request that starts runs has a file of its own from before it is sent. A definite answer removes that file, and acceptance removes all of the id's.

**Test.** `faults/admitted/refused-run-lands-after-hangup.sh`, and `TestNoRefusalIsFinalWhileAnotherProcessHasHadNoAnswer`.

**Cost.** A command makes and removes one empty file. Another user or machine that sends the same id has no such file, and can still be refused while the first request waits.
