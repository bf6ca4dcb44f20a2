# A proven base

Imports undid commits wherever git's history and the workspace's had parted: git knew less than the workspace had, and took the difference for the revision's own work.

**The rule.** The base has everything of the revision that the workspace can be shown to have had. Where that cannot be shown, the import is refused.

| what git does not know | the proof | without it |
| --- | --- | --- |
| an export has an import that is not its parent | the note's version | |
| two exports have the same versions in other commits | their hashes and files | refused |
| a commit is a copy of an export | its hash, and the version's file at each path | refused, if it may bring a change back |
| a tenant with prefixes has imported some commits | its parts | refused, if they are cut short |
| a squashed export has the restored files under it | its range of versions | refused |
| what lies under a shallow commit | its parents are under the base | refused |

## Commits that an export holds

A person who merges such a commit with the export gets back whatever the export took back. So the base is the same merge, made by `git merge-file` whatever the policy says.

Where that merge conflicts, the person chose. New text, or the export's side, lands against the export. The old side of another export is nobody's work, and changes nothing. The old side of their own commit is a conflict, since `-X ours` looks just like a choice.

Git follows renames in that merge, and this does not. An edit that was imported, taken back, and then renamed by an agent can come back with such a merge.

A copy of an export that has its original in its own history is taken as meant, since no rebase makes one.

## Tenants with prefixes

| option | verdict |
| --- | --- |
| The operator reads their private notes | Not built. It takes a call for each tenant, and helps no other importer |
| The gateway refuses a commit that a private note lists | Not built. It would block a mirror whenever a tenant had imported a pull request first |
| **A shared part for each prefix that the import changed** | A forged one can only keep a change out of a path that its writer may undo anyway |

## What generated histories found

`TestImportsLandEachCommitOnce` has people with their own clones, a mirror that never fetches from them, squashed exports, reviews, merges and rebases that keep one side, shallow clones, a tenant with a prefix, a check that writes, `retain` and restores. Real git picks each person's and agent's own commits once, and the workspace must have the same files. Its changes only add and remove files.

The written cases all passed, and 3 of its first 12 seeds failed. One was [a fault](bugs/updated-review-lands-an-applied-run-again.md). In two, a reviewer had removed all of a run's files, and the generator wrongly expected its counter. After that, seeds 1 to 36 and 100 to 147 passed. Before these fixes, two of the first three fail.

## Cost

An import of one changed file on top of an export of this repository took a median of 464 ms, where release 0.6 took 392 ms. That is ten runs of each, against one cluster on a busy machine.
