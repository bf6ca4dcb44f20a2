# A store with a retired certificate still got files

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** After `rotate certificates --finish`, workers kept sending new files to a store that had missed the rotation.

**Cause.** A server was judged only when it was dialled.

**Fix.** Each change of the trust now judges the open connections in both directions.

**Test.** `faults/health/retired-certificate-still-gets-files.sh`.
