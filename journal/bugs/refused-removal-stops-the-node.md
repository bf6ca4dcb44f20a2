# A refused removal stopped the node

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** With a tenant's token still exported, `node remove` was refused, but had stopped a store undrained or unseated a sequencer. By reading, `rotate certificates` restarted every node first.

**Cause.** Both act with the folder's keys before their first call that needs the operator. A tenant's status lists no nodes, which passed for a node that had never joined.

**Fix.** Both first ask whose the token is.

**Test.** `faults/operator/refused-removal-stops-the-node.sh`.
