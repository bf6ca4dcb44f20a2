# `git checkout HEAD~1` dropped the agent's commit

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Both it and `git checkout main` exited 0, and nothing landed.
- **Cause.** The shim saved a detached head as the branch.
- **Fix.** Any command that leaves `main` is refused before anything is written back.
- **Test.** [faults/git/checkout-drops-commit.sh](../../faults/git/checkout-drops-commit.sh), which fails at 9887434.
