# A gate passed because git had refused it

- **How it showed.** Under the required check `git diff-tree --no-commit-id --name-only -r HEAD | xargs -r -n1 sh -n`, a script that does not parse would land. Putting 49 questions to a check and to a clone found the same for `ls-tree`, `cat-file`, `HEAD^!`, `show --diff-filter` and `grep PATTERN HEAD`. Four answers were wrong with exit code 0: a diff ignored unchanged `.gitattributes`, a text file over 8 MiB showed no lines, `show --format=` printed the header, and `%P` was printed as it is.
- **Cause.** A pipeline has the exit code of its last command, and no output looks like nothing to object to.
- **Fix.** Any error of the shim's own in a check is reported to the worker, which fails the check. The exceptions are answers that a clone gives too, and commands that only ask for names or remotes. A check's diff gets the attributes that govern its files. Large text and unknown placeholders are refused. The three plumbing diffs are answered.
- **Test.** `TestACheckFailsIfGitLeavesItsQuestionUnanswered`, `TestAChecksDiffsAreThoseOfAClone`.

| considered | why not |
| --- | --- |
| Only add the missing commands | Git has too many, and the next one would pass in silence again |
| Run checks with `pipefail` | The pipe is often in a Makefile or another script, and `for f in $(git ...)` is no pipe |
| Fail on every refusal | Makefiles try `git describe` for a version, and carry on without it as they do in a release archive |
| Fetch a large file in pieces | It is the better answer, and needs a ranged call on the socket. It is not built |

The price is that a check fails if one of its tools tries a refused command and would have managed without it.
