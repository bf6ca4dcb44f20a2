# A team's first day

**Question.** Can 50 slow coding agents that each search the whole tree land their work on a real repository, without slowing others?

[examples/trial](../examples/trial/trial.py) imports go-chi/chi at 735ae2b (99 files) into a default local cluster. Each agent is a dry
run: it greps from the root, sleeps 60 s, adds a declaration to a Go file, an item to `CHANGELOG.md` and a line to a `go.sum`, and runs
`go test ./...`. Then all are applied at once with `--depends go.mod --check 'go build ./...'`. The policy is the suggested one, plus
`lines` for `*.go`. Four runs warm the build caches first. Meanwhile another tenant starts ten sandboxed runs a second.

The machine had 32 cores and much other work, so compare only figures of one row. These are all three trials at full size.

| trial | load average | tests passed | landed | most aborts | background median / p99 in ms: before | exploring | landing |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 1 | 71 to 174 | 45 in 135 s | 45 in 46 s | 4 | 37 / 63 | 43 / 470 | 42 / 99 |
| 2, `--skip Throttle` (b53c7bb) | 105 to 179 | 50 in 118 s | 50 in 56 s | 4 | 158 / 740 | 43 / 93 | 48 / 728 |
| 3, applies reserve too (82e805f) | 101 to 218 | 50 in 132 s | 50 in 71 s | 0 | 45 / 257 | 46 / 156 | 49 / 180 |

Each time the export passed `git fsck --strict`, every exported commit built, and each landed agent's three edits were there.

The background's median held. Its p99 is mostly the machine's noise, and needs a quiet machine to be judged. In trial 2, none of its
1,872 runs was parked or retried, the longest wait was 4 ms, and its twelve slowest fell in two bursts, one of them before any agent had started.

**What it tripped over.**

1. Five agents of trial 1 failed chi's `TestThrottle…` tests, which depend on the wall clock. Their work was rightly not applied.
   Later trials skip those tests. That load caused the failures is an inference: the edits only add a constant.
2. Landing is slow when the check reads everything. `go build ./...` reads each file that the other applies change, so they can only
   land one at a time, and 46 of 50 first lost two or four attempts. Applying trial 2's changes again on the same cluster:

   | apply | time | CPU | attempts |
   | --- | ---: | ---: | --- |
   | with the check | 56 s | 183 s | 1 to 5 |
   | with the check, reserving `*.go` | 34 s | 45 s | 1 |
   | with no check | 0.7 s | no sandbox | 1 |

   So the Python client's `apply` takes `reserve`, and the trial uses it. The saving is in CPU; trial 3, on a busier machine, was no faster.
   Checking several applies together, as a merge queue does, would lift the bound of one for each check's length. It is not built.
3. `policy suggest` gives source files no rule, so two agents in one Go file would conflict. That is the safe default, and the trial adds `lines` itself.

**A larger tree.** The Go 1.26 toolchain's `src` (11,478 files, 128 MB) imported in 0.9 s and exported in 0.7 s, with the same
bytes, names and modes. `export --git` took 8.5 s, passed `fsck --strict`, and checked out the same files.
