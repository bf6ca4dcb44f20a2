# `git log`, `diff` and `show` answered wrongly

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Patterns, `--cached` with a revision, and links were all affected.
- **Cause.** Patterns were Go's, the index lacked the commits between, and links were followed.
- **Fix.** Each is done as in git, and `--follow` is refused.
- **Test.** [faults/git/history-answers-wrongly.sh](../../faults/git/history-answers-wrongly.sh), which fails at 9887434.
