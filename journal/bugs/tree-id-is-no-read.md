# A tree's id was no read (partly open)

**Who found it.** A model that fixed git's reads suspected it, and another wrote the script.

**How it showed.** A run noted a tree's id as that of the files it had tested, and committed after a rival had changed one of them.

**Cause.** `git write-tree` and `%T` print the id without opening the tree. Another program takes it from the parent's tree, which is a read only of that directory's own files.

**Fix.** `write-tree` and `%T` read the whole workspace, so such a run conflicts with any commit. That leaves out `write-tree` in a hook or an alias.

**Still open.** The id that `/usr/bin/git` or a library finds. Every such program opens the root, so all of them would conflict with every commit, which `TestATreeThatAnotherProgramOpensIsARead` forbids.

**Test.** `faults/run git/tree-id-is-no-read`.
