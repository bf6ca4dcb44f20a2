# A move forgot the last refresh

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** `refresh --last PATH` failed after a move, though it had the only copy of a dropped edit.

**Cause.** Only unacknowledged results were saved.

**Fix.** The last result moves too. So does what else was missing: the serial of acknowledgements, the keys that have used the read quota, and the footprint that later attempts reserve.

**Test.** `faults/clients/move-forgets-the-last-refresh.sh`.
