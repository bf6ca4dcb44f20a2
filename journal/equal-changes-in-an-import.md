# Equal changes in an import

A run and a pull request each append one line, or each raise a count from 5 to 6. The files are equal, and the import [kept one change of the two](bugs/import-swallows-an-equal-addition.md).

Always conflicting was built for 0.5, and undone: git copies commits, and four documented ways of working bring a copy of what has landed. The bytes are the same in both cases, so only the log can tell.

**The rule.** If a file's rule would not take two such changes for one, the import goes back through the file's commits until it was as at the base. The revision must be a copy of each:

| the commit | the revision copies it if |
| --- | --- |
| any | its commits to that file include an export of that version or a later one, by their trailers |
| a git import | it changes every file that the import did, and [something more ties them](bugs/two-requests-bump-a-count-once.md) |
| an `apply` | it names the applied run in a trailer, or the repository has that run's review branch |
| a restore | the file came from git, or the revision has a review of some run |

Otherwise it conflicts, and a rebase on an export settles that.

**A looser rule was ruled out on paper:** to conflict only if ordinary runs alone had changed the file. It would still swallow the line of an applied dry run, and that of a second pull request.

**What is left.** A pull request that makes the same change as an imported one, and one of its other edits too, counts as a copy. It merges, as it does in git.
So do equal edits under `lines`, or with no rule.

It costs nothing unless such a file is equal on both sides, and then two or three calls for each of its commits since the base.
