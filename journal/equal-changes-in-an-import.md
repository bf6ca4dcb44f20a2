# Equal changes in an import

A run and a pull request each append one line, or each raise a count from 5 to 6. The files are equal, and the import [kept one change of the two](bugs/import-swallows-an-equal-addition.md).

Always conflicting was built for 0.5, and undone: git copies commits, and four documented ways of working bring a copy of what has landed. The bytes are the same in both cases, so only the log can tell.

**The rule.** If a file's rule would not take two such changes for one, the import goes back through the file's commits until it was as at the base. The revision must be a copy of each:

| the commit | the revision copies it if |
| --- | --- |
| any | its commits to that file include a copy of an export that stands for that version, by its hash |
| an `apply`, or an imported review | one of them names that run in a trailer |
| a git import | it changes every file that the import did. It also has, names as its source, or was rewritten from each of the import's commits to that file, or has one commit with just the same patch |
| one that `retain` or a restore has forgotten | a noted revision has that very content, and the revision stems from its commits in the same way |

Otherwise it conflicts, and a rebase on an export settles that.

**A looser rule was ruled out on paper:** to conflict only if ordinary runs alone had changed the file. It would still swallow the line of an applied dry run, and that of a second pull request.

**Signs that were dropped,** since each [swallowed a change](bugs/review-branch-makes-any-equal-change-a-copy.md): a review's branch in the repository, a review of some other run, a later export, and one shared edit.

**What is left.** Two commits with just the same patch count as one, if it has more than counts and logs. Nothing tells them from a squash. They merge, as they do in git.
So do equal edits under `lines`, or with no rule.

It costs nothing unless such a file is equal on both sides, and then two or three calls for each of its commits since the base.
