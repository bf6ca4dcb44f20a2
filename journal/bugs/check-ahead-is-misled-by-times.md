# A check that was made ahead saw another order of times

**Who found it.** A model that read the code.

**How it showed.** A verdict stood although `make` would have done something else on what landed. That took a change ahead of the mode only, or commits that brought the same bytes back. On a cluster, `make -q` passed on a stale output behind a run that only made it executable. The outputs of such a check also landed without their marks.

**Cause.** A record covered bytes and modes, and no times.

**Fix.** It [covers their order](../folders-and-make.md#checks-that-are-made-ahead), and its writes keep their ages.

**Test.** `TestARecordHoldsOnlyInTheSameOrderOfTimes` and `TestWritesThatAreMadeAgainLandWithTheirAges`, in `internal/worker/seen`.
