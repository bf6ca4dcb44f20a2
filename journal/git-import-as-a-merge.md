# Importing from git is a merge

**Problem.** An import committed the difference from the last imported revision. A second pull request lacks the first one's
changes, so importing it undid them, and exited 0. The note of that revision was a second commit, which `revert` left behind.
Exports dropped submodules and stored CRLF and LFS content raw. An amended export kept its trailers and was believed.

## What the workspace has of a history

| option | verdict |
| --- | --- |
| One key with a list of heads | Not built. Reverting any import but the last would conflict on that key |
| Search the log for `Git-Commit:` trailers | Not built. Any run can write one, `retain` and `restore` lose them, and it costs the whole history |
| Write the workspace as a git commit and run `git merge-tree` | Not built. It downloads the workspace for each import, and knows no merge rule |
| **A context key for each import, in the import's commit** | `revert` and `backup` need to know nothing about git |

`git merge-base` is given the noted revisions and the newest verified export. Several bases are joined by the same merge of paths.
The keys are shared, since a tenant that cannot see the operator's import would find no base. They steer imports and exports, so
only those who may write the path may write them.

A note lists the notes that vouched for its bases. If one is reverted, the later note vouches only for its own changes, which are
added to the older base. Without that addition the later import's files would come back after an agent had deleted them.

The client merges, against one version. A file with a rule is then sent as a rewrite, which the gateway turns into an edit.
As a replacement it would lose to every append that lands meanwhile.

`append` and `changelog` keep equal additions twice. That is right for two runs, and wrong for a pull request that is imported,
rebased and imported again. Content cannot tell the two apart, so a line that both sides add is a conflict.

## Trusting an export

Its hash must be the version's, and its tree the version's files. That reads every blob, so the tips that exports wrote are
remembered. At first that was a ref, but `filter-branch -- --all` moves refs to the rewritten commits, so it is a file.

After a restore there are no old versions to compare with. Keeping every hash in the backup costs 32 bytes a version, and still
gives no tree. The restore's message names the clusters and versions that it continues, and the committer's address shows whether
git has rewritten a commit. That catches accidents, not forgery.

## What generated histories found

`TestImportsAgreeWithGitMerge` makes branches, merges, squashes, cherry-picks, rebases, amended exports, renames, links, reverts and
odd names, in SHA-1 and SHA-256 repositories. Real git merges the same steps. The hand-written cases all passed, and 8 of the first 60 seeds failed.

- One was a fault. A rebased copy of an export had the right tree, on top of commits that the workspace lacked. A copy now counts
  only on top of a real export, or of nothing.
- One was an amended copy with the same tree, which an import knows and git does not. The generator drops those.
- Six were a reverted import that an export has as a parent. Git takes it for merged, and we rightly brought it back. But they led
  to a fault: a later import that was built on the export vouched for it. Such a note now counts in full only for revisions that have that export.

On 60 fresh seeds (`go test ./e2e -run ImportsAgree -git-seed 1000 -git-seeds 60`), of 1,272 imports, 875 landed with git's tree,
386 conflicted in both, and 11 conflicted where git follows a rename or merges more lines. None differed.

| planted bug | seeds that fail, of 12 |
| --- | ---: |
| only the first import's note counts | 10 |
| only the first of several merge bases is used | 1 |
| the revision's mode always wins | 1 |

## Cost

An import now lists the workspace, to find files in the way of directories and renamed copies. These are single runs on Go's 11,478
source files, with one node of each role, on a 32-core machine with a load of 40 to 60.

| | before | after |
| --- | ---: | ---: |
| first import | 1.9 s | 1.8 s |
| import of one changed file | 0.06 s | 0.35 s |
| import of a branch on an export that the repository wrote; that it fetched | 0.10 s; 0.11 s | 0.35 s; 1.7 s |
| first export | 8.2 s | 9.6 s |
| export of one more commit | 0.11 s | 0.18 s |

Setting the LFS filter for every checkout failed where `git-lfs` is not installed: git dies when a filter process does not start,
even one that is not required.

## The rules as built

| the revision and the workspace | result |
| --- | --- |
| changed a file alike, or one its mode and the other its content | merged |
| both changed a file's content | merged under its [rule](../docs/merging.md), also with edits that land during the import. The rule's `check` must then pass. With no rule, a conflict |
| the same, with no rule and `--merge-lines` | merged by lines, unless the file is binary or its `merge` attribute says otherwise |
| both changed a project's manifests or lockfile | judged [together](../docs/merging.md#a-manifest-and-its-lockfile). A conflict if a rule for any of those has a `check` |
| both added the same line under `append` or `changelog` | a conflict, since it may be one commit that was rebased or squashed |
| one deleted or renamed a file, and the other changed it or renamed it otherwise | a conflict. Edits do not follow a rename, nor new files a renamed directory |
| one has a file where the other needs a directory | a conflict |
| have no commit in common | only new and equal files merge. A shallow clone is refused |
| may have in common a commit of a long import, whose last 256 the repository lacks | refused: `git fetch`, or name the base with `--base` |
| have in common an export that cannot be verified, or an import that only another tenant knows of | refused: name the base with `--base` |

An import that merges a file's content says who last changed it, in the trailer `Merged-With`. It names the newest eight such commits.

An export continues a branch only if its tip has both the hash and the files of one of this cluster's versions. An export of part of the workspace names its prefixes in the trailer `Branchyard-View`.
The file `.git/branchyard-written` lists the tips that exports wrote there. Any other exported commit is compared with the workspace file by file before it is trusted.
A backup has no history to compare with, so an export from before it is known by its cluster, version and committer.
