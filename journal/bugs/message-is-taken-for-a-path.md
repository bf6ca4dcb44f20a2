# A commit's message was taken for a path

**Who found it.** A tester of the fixes to git, a model that wrote none of the code.

**How it showed.** After `git commit -am test` or `git switch -c test`, a run conflicted with a rival's edit of the file `test`. No release did so.

**Cause.** When a pathspec that misses became a read, so did every operand of the commands that change files.

**Fix.** A commit's messages are left out, and commands that take no paths read none by name. An alias's words are still all read, since they may be paths.

**Test.** `faults/run git/message-is-taken-for-a-path`.
