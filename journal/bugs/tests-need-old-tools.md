# The tests failed beside a newer git or ripgrep

- **Found by.** A model that also wrote the fix ran them with git 2.56, ripgrep 14 and 15, grep 3.12 and find 4.10.
- **How it showed.** Five tests that compare with the real programs failed. Every script for git and searches passed.
- **Cause.** From 2.52 git no longer lets the `**` of `a**/b` cross directories. ripgrep 14 puts its name before a warning, and 15 counts differently in two places.
- **Fix.** The manual lists those differences, and the tests leave them out only beside a version that has them.
- **Test.** Those tests, with each of those versions and with git 2.39 and ripgrep 13.

Following the newer git was rejected: a released policy could then stop covering its files, and `verify` would answer stored searches differently.
