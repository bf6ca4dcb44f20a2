# A tree's id was no read

**Who found it.** A model that fixed git's reads suspected it, and another wrote the script.

**How it showed.** A run noted a tree's id as that of the files it had tested, and committed after a rival had changed one of them.

**Cause.** `git write-tree` and `%T` print the id without opening the tree. Another program takes it from the parent's tree, which was a read only of that directory's own files.

**Fix.** `write-tree` and `%T` read the whole workspace, so such a run conflicts with any commit. That holds in an alias and under `rebase --exec` too.
So does any tree that another program opens, since it starts from the root. The code that worked out which directory a tree is was deleted.

**Cost.** `/usr/bin/git log -- FILE`, `du .git` and any `git` on a machine whose own is a script now conflict with every commit.
`TestATreeThatAnotherProgramOpensIsARead` had required that a listing with a directory's id depend on nothing under it, which was this bug.
Its guard that `du .git` is no read is back, as an expected failure. The kernel tells the mount of lookups and not of opens, so a look at an object's size cannot be told from a read of it.

**In a hook.** `write-tree` there was first left out, since the tool pre-commit runs it for each commit only to name the index. It now counts, so such a run conflicts with any commit.
Three narrower rules were ruled out on paper, and none was built:

- Excuse an id that is handed back to `diff-index`. The hook can keep it too.
- Count it only if it is in what lands. A hook can compare it with a stamp, and skip its tests.
- Give the hook a random id that names the tree. A comparison of two ids would then be wrong.

**Test.** `faults/run git/tree-id-is-no-read`.
