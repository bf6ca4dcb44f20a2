# Git in a backup

A backup has one version's files. A run's repository names trees and commits of many versions, by ids that are made from their numbers. So backups dropped it, and with it stashes, work trees, ignore lists and all that the guard against undoing knew.

The backup now moves the repository to its own version, as a run would. It copies into it the older trees and files that its references, stashes and index lead to. In the restored cluster the old numbers are only a label, which gives the same ids, and the first move leaves that trunk behind as any other former one.

| option | why not |
| --- | --- |
| leave out each snapshot that used git | On paper. Nearly every coding agent's would go |
| settle what git's state means for landing, and drop the rest | On paper. Each kind of state needs its own rule, and a stash is still lost |
| write the commits again with the new cluster's ids | On paper. Ids are in reflogs, indexes, sequencers' lists and the agent's own notes |

## What it costs

- What the references need is bounded at 262,144 names and 128 MiB. A snapshot that needs more is left out and named. That takes a stash or a work tree on a version from which very much has changed, or from before the trunk began again in a large workspace.
- Commits that only a reflog names get 16,384 names and 8 MiB. Beyond that git cannot read their files, as under `retain`.
- No version says what a commit from before the restore lacks, so the guard compares its files with the tip's. The snapshot also lists the files that it knew and that rivals changed, and an archive that drops any line of one ends the run `git_undo`. Counting every file so refused the upgrade of a vendored one that no rival had touched.
- An older program that restores such a backup drops the repository, as it always did.
