# A dropped output is newer than the agent's edit

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it shows.** An agent edits a source, builds, and adds to a log. A rival changes the recipe and builds. After a refresh `make` finds nothing to do, and the edit lands beside an output that lacks it.

**Cause.** A dropped write that a kept one followed is [taken for a source](../order-of-files.md#refreshes-and-repairs), and put after all of the agent's writes.

**Fix.** [Outputs are now known](../outputs-and-sources.md), and the agent's edits are timed again after the rival's.

**Test.** `faults/times/dropped-output-is-newer-than-the-agents-edit.sh`.
