# `node remove` acted on two clusters

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** With the token of one cluster and the folder of another, it banned the first one's only sequencer for ever.

**Cause.** The folder and the client came from different variables, and nothing compared them.

**Fix.** Every command that uses both opens the folder through `openCalledFolder`, which compares the token's fingerprint with the folder's authority. The leader also refuses to remove the only sequencer.

**Test.** `faults/operator/node-remove-crosses-clusters.sh`.
