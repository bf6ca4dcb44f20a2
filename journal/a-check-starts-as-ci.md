# A check starts as CI does

The shim that parsed revisions has since given way to [the real git](the-real-git-on-a-lazy-repository.md).

**The problem.** A check saw the run's change as uncommitted work, and `origin/main` was another name for `HEAD`. So a gate on
`git diff --name-only origin/main...HEAD` tested nothing and let a script land that did not parse. A gate that regenerates files and
ends with `git diff --exit-code` failed every run. Both were found by trying gates from other projects' bug reports.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Have the worker run `git commit -a` in the sandbox before the check | The shim keeps its commits as whole files in `/tmp`. Every check would fetch every changed file, and every merged file would become a strict read, also for a check that never calls git |
| Let the shim make that commit on its first call | By then the check may have written, and `make generate && git diff` would hide its own output |
| **The worker shows the run's change as the version after the head** | `reset` and `checkout` cannot go back past it, since the shim's throwaway repository starts there |

`branch.Checkout` notes each changed file when the check begins. It shares the file's origin, so it copies only the bytes of merged edits,
fetches nothing and records no read. `git status` in a check compares with those notes, and so reads nothing either.

**Choices inside it.**

- The check is on a branch of its own. On `main`, the common `git diff main...HEAD` would be empty and green, which is the same fault again.
- A run that changes no file still has its commit. Otherwise `HEAD~1` would make the check judge somebody else's change.
- A check's new files are untracked, and not marked as by `git add -N` as an agent's are. `git diff --exit-code` passes on them in CI.

**The same kind of fault, elsewhere.** Reading the parser against gitrevisions(7) found more answers with exit code 0 that a clone would not give.

| question | did | now |
| --- | --- | --- |
| `git diff develop`, `git diff FETCH_HEAD` | took the word for a path, and printed nothing | refused, unless there is such a path. The trunk is asked first, which is not a read |
| `origin/main` after the agent's commit; `origin/master` | meant `HEAD` | the trunk; refused |
| an id from before `commit --amend`, a reset or a repair | named whichever commit had taken its version | refused. The agent's commits have random ids |
| the start of a long id, as from `cut -c1-8` | was another number, often 0, the empty tree | refused |
| `HEAD~99999999999999999999` | meant `HEAD~1` | refused |
| `git reset HEAD@{1}`, `commit --fixup HEAD` | used the throwaway repository's reflog and message | refused; the real message |
| `git show HEAD:x.log` of an ignored new file | printed it | refused |
| `git diff $(git merge-base origin/main HEAD)` | `merge-base` was refused, which left a plain `git diff` | answered |

**What the agent leaves** did not reach a check before either: ignored files, empty directories, `/tmp`, `$HOME`, `/dev/shm`, git's settings and processes. The test now says so.

**Measured** as the whole time of a run, in ms, three times each on four cores of a busy machine. The first run of a cluster makes its sandbox.

| files changed | the check | 0.3 | now |
| ---: | --- | --- | --- |
| 1 | `true` | 150, 27, 24 | 95, 26, 29 |
| 1 | `git diff --name-only origin/main` | 74, 72, 64 | 70, 51, 57 |
| 2,000 | `true` | 838, 833, 725 | 607, 702, 533 |
| 2,000 | `git status -s` | 1,278, 1,275, 1,273 | 636, 633, 557 |
| 2,000 | `git diff --name-only origin/main` | 1,340, 1,482, 1,428 | 1,895, 1,625, 1,416 |

**Still unlike a clone.** `ls-tree`, `cat-file`, `fetch` and others are refused. [A refusal fails the check](bugs/gate-passes-on-a-refusal.md).

**Tests.** `e2e/checkout_test.go` puts the same questions to a check and to a real clone, with merged edits from a rival, and draws 60 more
from a fresh seed for an agent and for a check.
