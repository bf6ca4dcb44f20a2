# A tree's id was no read (partly open)

**Who found it.** A model that fixed git's reads suspected it, and another wrote the script.

**How it showed.** A run noted a tree's id as that of the files it had tested, and committed after a rival had changed one of them.

**Cause.** `git write-tree` and `%T` print the id without opening the tree. Another program takes it from the parent's tree, which was a read only of that directory's own files.

**Fix.** `write-tree` and `%T` read the whole workspace, so such a run conflicts with any commit. That holds in an alias and under `rebase --exec` too.
So does any tree that another program opens, since it starts from the root. The code that worked out which directory a tree is was deleted.

**Cost.** `/usr/bin/git log -- FILE`, `du .git` and any `git` on a machine whose own is a script now conflict with every commit.
`TestATreeThatAnotherProgramOpensIsARead` had required that a listing with a directory's id depend on nothing under it, which was this bug.

**Still open.** `write-tree` in a hook. Counting it takes one line. But the tool pre-commit runs it for each commit, only to name the index, so all its users would conflict with every commit.

**Test.** `faults/run git/tree-id-is-no-read`.
