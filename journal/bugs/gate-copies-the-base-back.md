# A gate that copied the base back undid the change

- **Found by.** A second tester of checks, a model that wrote none of the code.
- **How it showed.** A size gate took the base's files from a second work tree, a temporary file or the shell. The run committed without its change, or undid another run.
- **Cause.** Only what git, `patch` and `tar` wrote in the workspace was judged.
- **Fix.** A check also fails if it leaves a file with bytes that another commit has at that path, and that git has handed out for more than a comparison.
- **Test.** `TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles`.

A check that edits a file and then reverses the run's diff in it still lands that, since no commit has the result.
