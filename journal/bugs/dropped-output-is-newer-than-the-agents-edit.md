# A dropped output is newer than the agent's edit (open)

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it shows.** An agent edits a source, builds, and adds to a log. A rival changes the recipe and builds. After a refresh `make` finds nothing to do, and the edit lands beside an output that lacks it.

**Cause.** A dropped write that a kept one followed is [taken for a source](../order-of-files.md#refreshes-and-repairs), and put after all of the agent's writes.

**Fix.** None was tried. The earlier writes could be timed again after the dropped one. That would change the order among the agent's own files, which a refresh keeps today.

**Test.** `faults/mount/dropped-output-is-newer-than-the-agents-edit.sh`, which is expected to fail.
