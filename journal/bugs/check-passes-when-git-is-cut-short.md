# A check passed when its git was cut short

- **Who found it.** A tester of the fixes to merges and ordinary tools, a model that wrote none of them.
- **How it showed.** A check stopped a slow `git diff` with SIGTERM, as `timeout` does, found no FIXME in the empty output, and passed. Release 0.4 failed it.
- **Cause.** [An earlier fix](check-fails-for-stopping-git.md) excused that signal for every command.
- **Fix.** It is excused only for a helper that takes questions on its input, or when nobody reads the output any more. A helper is excused even with a question open, since only its caller knows that.
- **Test.** [faults/tools/check-passes-when-git-is-cut-short.sh](../../faults/checks/check-passes-when-git-is-cut-short.sh).
