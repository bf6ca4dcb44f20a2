# A gate that copied the base back undid the change

- **Found by.** A second tester of checks, a model that wrote none of the code.
- **How it showed.** A size gate took the base's files from a second work tree, a temporary file or the shell. The run committed without its change, or undid another run.
- **Cause.** Only what git, `patch` and `tar` wrote in the workspace was judged.
- **Fix.** A check also fails if it leaves a file with bytes that another commit has at that path, and that git has handed out for more than a comparison.
- **Test.** `TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles`.

That missed a check which edits a file and then reverses the run's diff in it, since no commit has the result. A later tester also lost a run's new files to `rm -r src; cp -r /tmp/base/src .`, and an edit to `git diff | patch -R` in a copy. Now:

| who writes the file | it is taken back if |
| --- | --- |
| git or `patch` | it has two neighbouring lines that only another commit has there, and git has opened that commit's file. A patch that is applied forwards may be a formatter's, so it must also remove the run's whole change and add no line of its own |
| any other program | it leaves another commit's file, by [what git handed out](formatter-is-refused-after-git-show.md). That is judged whenever the next program writes, so a later formatter hides nothing |
| a program that removes it | the run had added it, and a file beside or above it was copied from a work tree or an archive |

A check that pipes the base's file through a filter, as in `git show origin/main:f | sed s/a/b/ > f`, still lands that. Nothing tells it from a generator.
