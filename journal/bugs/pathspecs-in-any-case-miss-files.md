# Pathspecs in any case missed files

- **Who found it.** A tester of the fixes to merges and ordinary tools, a model that wrote none of them.
- **How it showed.** Under `GIT_ICASE_PATHSPECS`, `git grep FIXME -- API` found nothing in `api/`. `git add` and `git restore` refused an `:(icase)` pathspec that matched only unchanged files.
- **Cause.** The index got the folder only as the pathspec spelled it.
- **Fix.** The variable counts as the option does. Such a pathspec becomes a wildcard with a class for each letter.
- **Test.** [faults/tools/pathspecs-in-any-case-miss-files.sh](../../faults/git/pathspecs-in-any-case-miss-files.sh).
