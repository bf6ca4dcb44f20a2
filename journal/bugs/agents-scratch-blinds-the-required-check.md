# An agent's scratch blinded its required check

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** An agent used up the 1,048,576 paths of its attempt in an ignored folder. The check `! grep -f policy/denied src/a` then got `ENOSPC` for its list, exited 0, and the refused change landed.

**Cause.** A check's branch began with an entry for every path of the agent's, and with its searches counted. And a limit gave the check only an errno, which many gates take for "nothing found".

**Fix.** A check inherits only what was read or lands, and has its own allowance of searches.
Every error that the mount or the socket gives a check goes to `CheckSocket.Refused`, which fails the check if it is a limit. So does a process that the cgroup refused, and scratch space that is full at the end.
`rg`, `grep` and `find` mark their searches as optional, since they fall back on the real program. If that is missing, they fail the check as git does.
It costs a check that meets a limit on purpose, such as a test that fills a disk.

**Test.** `faults/tenants/agents-scratch-blinds-the-required-check.sh`, `TestACheckThatMeetsALimitFails` and `TestTheAgentsScratchTakesNoRoomInACheck`.

**What is left.** The kernel keeps no count of a process's own limits (open files, and memory or processes without cgroups), nor of writes that a full volume refused.
A first test made a file of 2 GiB, met `RLIMIT_FSIZE` before the mount saw it, and passed its check, so [that limit went](check-passes-past-the-limit-on-file-size.md). The agent's branch also holds its memory while the check runs, which can fail a check but not pass one.
