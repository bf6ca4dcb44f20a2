# Git inside a run

Superseded by [the real git on a lazy repository](the-real-git-on-a-lazy-repository.md).

**Problem.** Coding agents run `git status` and `git diff` all the time. Real git on the mount stats every file. Each stat is a
read, so the run would conflict with every commit, and on a large tree it would pass its read quota.

**Options.** Only the last was built; the others were ruled out on paper.

| option | why not |
| --- | --- |
| A made-up `.git` in the mount | Git still stats or lists the whole tree, unless it trusts a file system monitor and an index of every path, which costs time by the tree's size. `go build` would also run `git status` to stamp its version |
| Write git's output ourselves | Status and diff have dozens of options, and each one missed is a surprise to an agent |
| **Ask the branch what changed, and let real git format a throwaway repository of only those files** | It costs four git processes a call, and needs git on the worker |

On a workspace with the Go toolchain's 11,478 source files, on a busy machine: `status` 42 ms, `diff --stat` 45 ms,
`log --oneline -3` 24 ms. A tenant allowed two reads can edit a file and run all of them. `git log --stat` of the import itself took
17 s, because every changed file is fetched by a call of its own.

**Choices inside it.**

- New files are marked as by `git add -N`. Left untracked, a new file in an old directory would print as `?? dir/`, since the
  throwaway repository has nothing else there, and `git diff` would omit a change that is going to land.
- The log's headers are written by the shim. Commits replayed into the throwaway repository would get other ids on each call.
- The log ends where the attempt started, and not at its current snapshot. That snapshot advances silently, and HEAD must not
  move between two commands. Pinning it instead would take away the token holder's guarantee.
- Reading history is not validated. Recording it would make `git log` conflict with every commit, which is the problem again.

**What the comparison with real git caught.** The test gives the same edits and about thirty questions to a run and to a real
repository. It found a missing empty line between a custom format and its diff, and that a file replaced by a directory vanished from
`git diff HEAD`, because `add -N` had dropped it from the index. The first version also passed `git apply` straight to the real git,
which outside a repository takes paths from the current folder, while `git diff` prints them from the root.

## Staging and committing

Agents end with `git add -A; git commit`, and took exit 128 for a failure of their work. Two ways to let them were weighed.

| option | |
| --- | --- |
| Accept the commands and do nothing | `git status` would still show changes after a commit, and agents retry until it is clean. `restore` and `reset` need the index anyway |
| **Keep an index and commits in the sandbox, over only the changed files** | The real git runs each command in a throwaway repository built from them, and what it changed there is copied back. The agent's commits are the versions after the run's start, so `log`, `show` and `diff HEAD~1` needed no change |

New files are not marked as by `add -N` for these commands, as they are for `status`: `git restore .` would empty them.
`mv` and `rm` are written out, because they act on unchanged files, which the throwaway repository does not have.

What a check sees, and the ids of an agent's commits, have [changed since](a-check-starts-as-ci.md).
