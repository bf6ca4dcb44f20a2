# A second leader did not wait for the stores

**Who found it.** A tester of the fixes for old disks, a model that wrote none of the code, by reading.

**How it showed.** Only in a Go test of three sequencers. All start again, and the first leader dies before any store has reported. The next accepted runs at once, though all three disks could have been old copies.

**Cause.** To have followed any leader counted as proof that the log was current.

**Fix.** The proof is now an entry that accepts a run, from a leader that this sequencer has seen alive or a later one. No leader logs that before it has heard the stores. Having every leader wait would be simpler, but a lagging store would then lengthen every failover.

**Test.** `TestEveryLeaderWaitsForTheStoresUntilOneHasHeardThem`.
