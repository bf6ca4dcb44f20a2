# A work tree under /tmp aborted a run that lost nothing

**Who found it.** A tester, a model that wrote none of the code.

**How it showed.** A reviewer ran tests in `git worktree add /tmp/x`, and put its verdict in a context key. It ended `nested_edit` over the tests' log.
A run with its fix in the workspace ended `limit`, since such a tree held a large file.

**Cause.** Only files counted as a run's work, and the bound on the search ended any run.

**Fix.** New files that were never committed there do not end a run that changes data. Changes to the project's own files still do, or an agent could report a task done and lose its fix.
A search that meets its bound ends only a run that changes no file.

**Test.** `faults/git/edit-in-tmp-is-lost.sh`.
