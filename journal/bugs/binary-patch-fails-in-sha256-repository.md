# A binary patch did not apply in a SHA-256 repository

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** `git apply` refused it.
- **Cause.** Git checks a binary patch against its ids, which were always SHA-1.
- **Fix.** `diff` cannot know where its output goes, so it writes an `index` line for each hash. Git skips one whose ids are too long, and otherwise takes the last. Other programs that apply patches were not tried.
- **Test.** [faults/tools/binary-patch-fails-in-sha256-repository.sh](../../faults/imports/binary-patch-fails-in-sha256-repository.sh), and `TestGitAppliesAPatchWhoseLineEndingsWereCleaned`.
