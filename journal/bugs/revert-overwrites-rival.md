# git revert wrote over a rival's file

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A revert of an imported commit lost a line that a rival had landed since the agent's first git command.

**Cause.** The index vouched for the file at the repository's version, and the read was recorded at the branch's newer one.

**Fix.** The files that a command may write are read before it starts, and the repository moves first if one is newer: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/revert-overwrites-rival`, and `TestRandomGitCommandsUndoNoRival`.
