# `node zone` put most sequencers in one zone

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** It said nothing, and losing that zone of three stopped all commits.

**Cause.** Only a new sequencer had its place checked.

**Fix.** `node zone` refuses that, and so does `node add` for the store that brings the third zone. A local cluster's zones are only for trials, and are not refused.
Replacing a sequencer passes through layouts that depend on one zone, so `node remove` cannot refuse them. It names the zone, as `init`, `node add` and `node zone` do.

**Test.** `faults/health/zone-holds-the-sequencers-majority.sh` and `TestAZoneThatHoldsTooManySequencersIsFound`.
