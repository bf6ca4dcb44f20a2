# No worker could join without the first sequencer's zone

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** Every `serve --join` exited with "no route leads to the cluster".

**Cause.** It looked for its own address only toward the first sequencer.

**Fix.** It tries each in turn.

**Test.** `faults/health/lost-zone-stops-joins.sh`.
