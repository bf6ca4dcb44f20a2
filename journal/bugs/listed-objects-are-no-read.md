# `git rev-list --objects` committed stale names

**Who found it.** It was a lead from an earlier trial. A model that wrote none of the code showed it.

**How it showed.** A run kept that command's output, and did not conflict with a rival that added a file.

**Cause.** Each file whose id it printed was a read. The names were not, nor were the ids of the trees.

**Fix.** It prints the root's id, so it reads the whole workspace, as `write-tree` does.
The first try also counted `--quiet`, which prints nothing, and which `git fetch` runs. `git/fetch-head-undoes-rivals` showed that.

**Test.** `TestWhatGitShowsWithoutNamingItIsARead`.
