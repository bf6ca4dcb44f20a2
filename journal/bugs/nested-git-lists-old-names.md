# Git in a hook listed old names

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A hook's `git ls-tree` left out a rival's new file, and the run committed that list.

**Cause.** The listing was recorded at the branch's version, and shown at the repository's, which cannot move under another git command.

**Fix.** The two are compared, as for a file's content. If they differ the attempt conflicts, or the command fails.

**Test.** `faults/run git/nested-git-lists-old-names`.
