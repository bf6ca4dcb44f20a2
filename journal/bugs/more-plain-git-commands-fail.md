# More plain git commands failed

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** `git stash push "*.go"` and `:(glob)` pathspecs matched no unchanged file, and `git lfs ls-files` missed an object.
- **Cause.** The index got a match only for a plain wildcard of some commands. Git LFS did not follow the relative path in `objects/info/alternates`.
- **Fix.** It gets one for `stash` and `commit` too, and under the magic `top` and `glob`. The path is absolute.
- **Test.** [faults/tools/more-plain-git-commands-fail.sh](../../faults/git/more-plain-git-commands-fail.sh).
