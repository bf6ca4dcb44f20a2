# Real coding agents, and the searches that they bring

**Problem.** Eight real agents that edited different files once needed 22 attempts and 81 s. Searches that the runtime answers were meant to make
that 8. `examples/coding-agents/swarm.py` tries it with Claude Code 2.1.359 and Codex 0.180.0, against a mock model on loopback, in a tree of 12,000 files. It is the
worst case: no agent exits until all have searched and edited, and another run has changed the README.

**The wrong guess** was that being first on `PATH`, with `USE_BUILTIN_RIPGREP=0`, was enough. At first every agent lost to the README: 4 agents took 8 attempts.
Neither program used the stand-ins for all its searches.

| agent | what it did | tried | attempts for each agent |
| --- | --- | --- | ---: |
| Claude Code | defines `grep` and `find` as shell functions that run its own | `EMBEDDED_SEARCH_TOOLS=0` | 2 |
| | | `--allowedTools Grep,Glob` | 1 |
| | | **`CLAUDE_ENV_FILE`, naming a script that unsets them** | 1 |
| | its Grep tool passes `rg --no-follow`, which was declined | **answering that option** | from 2 to 1 |
| Codex | puts the folder of its own `rg` first on `PATH` | `shell_environment_policy.set.PATH` | 2 |
| | | an alias in `$ENV` | 2 |
| | | `~/.profile` | 2 |
| | | **`~/.profile`, with `shell_snapshot` off** | 1 |

`CLAUDE_ENV_FILE` is set in every sandbox, since it needs nothing of the user. No variable was found that does the same for Codex, so it needs the two
settings in `codex.sh`. Deleting its `rg` was not tried: an upgrade would undo it.

Logging the agents' arguments found one more fault. A wrapper that came before a stand-in on `PATH`, and called it, was taken for the real program, and the two
started each other without end. The real program is now looked for only after the stand-in's folder.

**Result,** on a machine at about three times its cores in load. The mock answers at once, so times are the programs' own.

| eight agents | attempts | model calls | time |
| --- | ---: | ---: | ---: |
| four of each, before `--no-follow` | 12 | 104 | 19.6 s |
| four of each | 8 | 68 | 10.9 s |
| Claude Code | 8 | 88 | 2.8 s |
| Codex | 8 | 48 | 8.7 s |

The programs are about 700 MB and change weekly, so the trial is not in the test suite. `e2e/codingagents_test.go` keeps what it found. A real model
will choose other options, and any that the stand-ins decline, such as `rg -U`, reads the whole tree again.
