# A hostile agent can read the repository unrecorded (partly open)

**Who found it.** The models that worked on [a renamed git](renamed-git-hides-a-read.md).

**How it showed.** An agent pointed git at `.git/branchyard/objects/history`, listed a directory, and committed that listing after a rival had changed it.

**Cause.** Git runs in the agent's sandbox, so the agent can have whatever git has without a read. By reading the code, that includes the sparse index, the socket's calls, and a library preloaded into git.

**Fix.** Each lookup there now reaches the worker. A tree, a file or a pack is a read of the whole workspace, unless the sandbox's git has started that very process for a command that shows no unnamed content.
The worker sees that in the process's first arguments. It costs a request for each object that `git log` opens.
On 400 commits, a repeated `git log --oneline` went from 0.04 to 0.24 s, and `log --stat` from 0.07 to 0.51 s. Those are medians of three, on a machine with a load of about 45.

**Still open.** The sparse index, the socket's calls and a preloaded library. Closing them all means running git where the agent cannot reach it, though its hooks and aliases are the agent's own programs.
Recording all that git opens would make `git status` conflict with every change beside the run's own.

**Test.** `faults/run git/history-objects-are-no-read`, whose case `index` is expected to fail, and `TestATreeThatAnotherProgramOpensIsARead`.
