# A directory's log left out the oldest kept commit

- **Who found it.** A tester of the client libraries, a model that wrote none of the code.
- **How it showed.** Under retain, `log DIRECTORY` left out the oldest kept commit, and `log FILE` once called its change an addition.
- **Cause.** It compared that commit with the version before, which is gone, and took the error for the end of the history.
- **Fix.** That commit is described from its own record.
- **Test.** [faults/libraries/log-of-a-directory-omits-a-kept-commit.sh](../../faults/commands/log-of-a-directory-omits-a-kept-commit.sh).
