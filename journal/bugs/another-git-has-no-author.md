# `/usr/bin/git commit` had no author

**Who found it.** It was a lead from an earlier trial.

**How it showed.** It failed with "Author identity unknown", where `git commit` works.

**Cause.** Only the sandbox's git was given the default name and address.

**Fix.** They are in the sandbox's `/etc/gitconfig`, unless a package brings one. An image keeps its own `/etc`, so there another git still needs a name, as in any container.
Two other places were ruled out. `.git/config` would outrank the agent's `git config --global`, and the variable `EMAIL` means something to other programs.

**Test.** `TestAnotherGitCommitsAsTheAgent`.
