# A refused sequencer of an old release led

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After an upgrade, a sequencer that was restarted with the old program voted and became leader. It had passed over the records that it did not know, so images were gone.

**Cause.** Only its heartbeat was refused. Nothing kept it from its folder or from the group.

**Fix.** It can no longer open the folder, and with an empty one no peer takes its calls: see [shutting out old releases](../shutting-out-old-releases.md).

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
