# Git undid another run's change without naming an old commit

**Who found it.** A tester of git's fixes, a model that wrote none of the code.

**How it showed.** After a refresh, `git -C OLD diff main | git apply` removed a rival's change, and that landed. So did a new work tree's commit of files from such a patch, an old tree's archive, an old index or `cat-file --batch`.

**Cause.** The worker knew that git had printed the past only if a command named an old commit, by its id or a branch's short name.
[An attempt to refuse less](merge-is-taken-for-an-undo.md) relied on that too. No release had it. Of 22 ways that were tried, it let through 12 that had been refused.

**Fix.** That attempt is undone. A work tree that a move leaves behind makes later patches and archives suspect, and a branch's full name counts as its short one does.

**Cost.** Beside such a work tree, an agent's own patch that exactly removes a rival's change ends `git_undo`.

**Test.** `faults/run git/merge-is-taken-for-an-undo:unnamed`.
