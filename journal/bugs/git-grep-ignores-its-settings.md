# `git grep` ignored its settings

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** With `grep.patternType=extended`, a check's `git grep 'TODO|FIXME'` found nothing.
- **Cause.** The search that stands in for git saw only the command line.
- **Fix.** Git is asked for the settings that matter, if one of its files or variables mentions any. The search declines those that it does not know. The cost: each `git grep` and `git ls-files` reads `.git/config`, and so has the repository made.
- **Test.** [faults/tools/git-grep-ignores-its-settings.sh](../../faults/git/git-grep-ignores-its-settings.sh).
