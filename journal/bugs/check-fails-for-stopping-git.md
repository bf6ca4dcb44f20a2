# A check failed for stopping its own git

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** One that ended an idle `git cat-file --batch` with SIGTERM never passed.
- **Cause.** Any signal but SIGPIPE counted as git giving up.
- **Fix.** SIGTERM, SIGINT and SIGHUP come from the caller, and no longer count, [unless they cut an answer short](check-passes-when-git-is-cut-short.md). A crash or a kill for memory still does.
- **Test.** [faults/tools/check-fails-for-stopping-git.sh](../../faults/checks/check-fails-for-stopping-git.sh).
