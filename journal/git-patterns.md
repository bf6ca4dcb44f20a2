# Git's patterns

**The problem.** Ignore files and policy patterns were translated into `doublestar` globs. Those match characters where git matches bytes, and differ on classes,
escapes and runs of stars. Each difference either dropped an agent's file or landed its litter.

**Libraries,** on 24,000 generated ignore files and 480,000 paths (`go test ./internal/gitignore -run Generated -seed 8231 -rounds 12000`), against
`git check-ignore` 2.39.5. The generator favours odd patterns, so the counts say who is exact, and not how often users would notice.

| matcher | paths that differ |
| --- | ---: |
| `go-git/v5` 5.19.5 | 49,429 |
| our translation to `doublestar` | 11,811 |
| `git-pkgs/gitignore` 1.4.0 | 3,694 |
| our own matcher | 0 |

With seeds 55107 and 90412 too, ours differed on none of 1,440,000 paths, nor on as many against `git check-attr`. It backtracks only to the last `*` and
the last `**`, so no pattern takes exponential time.

One oddity is kept on purpose. Git 2.39 compares a pattern's literal start by itself, so `d**/a` matches `de/f/a`, against its own manual.

## What is scratch

Scratch was decided by path alone, so `mv testdata fixtures` deleted a committed `golden.log`. Marking the moved file is not enough: `sed -i` then puts a new
file in its place. So the mark is on the path, as in git's index, and a rename passes it on. The price is that `sed -i.bak` lands its backup even if `*.bak` is
ignored. That rename cannot be told from a log's rotation, and an extra file can be seen and removed where a lost one cannot.
