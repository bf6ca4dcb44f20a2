# A work tree landed as a copy of the project

**Who found it.** A tester of coding agents, a model that wrote none of the code.

**How it showed.** An agent made a work tree under `.claude/worktrees`, and exited. The run committed a copy of every file. If the agent had not merged, its fix was only in the copy.

**Cause.** Only `.git` itself was scratch.

**Fix.** [Such a folder is scratch, and an edit that is only there aborts the run](../nested-work-trees.md).

At first the copy still landed if the folder had committed files, as when a refresh brought in a rival's. A tester found that. A work tree is now scratch in any folder.

It also still landed from a snapshot of 0.5, which has the folder's files and not its `.git`. The saved repository says where each work tree was, so `RelinkWorkTrees` writes that file again, unless the agent removed it.
A clone's repository is gone from such a snapshot, and at first nothing seemed to tell the folder from a new project's. But the snapshot has each name that git used, and a clone uses `packed-refs.new`, as a fetch does `FETCH_HEAD`.
Such a folder gets a `.git` that leads nowhere, and each of its files that differs from the trunk's is an edit. A new project that had run `git gc`, or had taken a clone's place, is mistaken for one, which costs an abort.
At first a deletion there went unnoticed. The snapshot also has each name that was removed, so one that the trunk has is now an edit. Counting every file of the trunk that the folder lacks would have blamed the run for its rivals' new files. Later snapshots set `keeps_clones`, and are not guessed at.

**Test.** `faults/upgrades/old-snapshots-work-tree-lands-as-a-copy.sh`, `faults/git/work-tree-lands-as-a-copy.sh`, `faults/git/rivals-file-makes-a-work-tree-land.sh`, `faults/git/nested-repository-loses-work.sh` and `TestRandomNestedTreesLandNoCopyAndLoseNoEdit`.
