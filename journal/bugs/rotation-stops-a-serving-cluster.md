# A rotation stopped a serving cluster

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** With one of three sequencers dead, `rotate certificates` restarted a second, and nothing committed any more.

**Cause.** It restarted every running node, and a restarted sequencer waits for its witnesses.

**Fix.** It is refused, before it changes anything, while a sequencer of a local cluster is not running.

**Test.** `faults/operator/rotation-stops-a-serving-cluster.sh`.
