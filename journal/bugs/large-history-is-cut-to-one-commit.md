# A large history was cut to one commit

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** `git blame` gave every line to the newest commit, if fewer than 1,024 commits passed 256 MiB.
- **Cause.** The packer tried 1 commit, then 1,024, and nothing between.
- **Fix.** It bisects to the most that fit. That costs ten or more further walks, only for a history that is too large. The old test asked for just 1 or 1,024 commits where more fit. It now asks for the exact number.
- **Test.** [faults/tools/large-history-is-cut-to-one-commit.sh](../../faults/imports/large-history-is-cut-to-one-commit.sh), and `TestAHistoryIsCutToFit`.
