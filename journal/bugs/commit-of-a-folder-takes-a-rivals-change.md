# `git commit .` took in a rival's change

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A rival's append went into the agent's commit. After a refresh and a reset, the line landed twice.

**Cause.** With a pathspec, git reads every matching file from the mount, which was ahead of the repository.

**Fix.** The repository moves up to the branch before a commit that names a folder. A change that the branch passes while that command runs is not covered; that was read, and not shown.

**Test.** `faults/git/commit-of-a-folder-takes-a-rivals-change.sh`.
