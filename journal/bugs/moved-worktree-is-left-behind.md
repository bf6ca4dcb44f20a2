# An export moved a branch without its working tree

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A linked working tree was moved with `mv`, and given to `export --git`. Its files stayed as they were, with the undoing of the export staged.
- **Cause.** Git lists such a tree as prunable, and those were passed over.
- **Fix.** The tree that the command is given counts if it has the branch checked out.
- **Test.** [faults/git/moved-worktree-is-left-behind.sh](../../faults/git/moved-worktree-is-left-behind.sh).

That first fix left the same fault in an export to the main repository, which cannot tell a tree that was moved from one that was deleted. It now refuses both, and names the remedy of each. The case `main` fails without that.
