# Auto-apply

**The problem.** An agent that builds or tests the whole tree has read all of it, so each commit makes all the others stale. A dry run and an `apply`
avoided that, but took two commands and a caller who stayed between them.

| option | verdict |
| --- | --- |
| the client chains the two | does not work with `--detach`, the queue or a campaign. Not built |
| the cluster starts a second run | needs a durable link between them, and gives one request two receipts. Not built |
| one run, whose second part applies what its first kept | **chosen.** The sequencer sees an ordinary attempt |

What that costs: the changes must be [stored between the parts](bugs/auto-apply-loses-finished-work.md), or a lost worker would take them along.

**Measured** on the agents of [refresh](refresh.md), in one run each. The check reads all 300 files and takes 0.5 s.

| | 8 agents: turns, of 80 | checks | seconds | 30 agents: turns, of 300 | checks | seconds |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| reruns | 300 | | 41 | not run | | |
| `--auto-apply` | 80 | | 5 | 300 | | 6 |
| with `--check` | 80 | 30 | 13 | 300 | 137 | 36 |

Each agent is paid for once. Checks that read everything still land one at a time, and ran four or five times each. Checking several changes together,
as a merge queue does, is the next step.

**`apply --repair`.** What does not fit is left out and owed, as after any repair. A repair that fails elsewhere runs the agent again. Here that would
lead back to the same repair, so the run ends. A conflict before the repair command has run just applies again.
