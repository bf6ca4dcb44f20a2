# A move lost files that a command was moving

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** Files that a command moved from the workspace to `$HOME` were in neither.

**Cause.** Processes ran on while the scratch folders, and then the branch, were saved.

**Fix.** Every process is paused first: see [the hand-over](../handing-over-a-branch.md).

**Test.** `faults/clients/move-loses-files-of-a-running-command.sh`.
