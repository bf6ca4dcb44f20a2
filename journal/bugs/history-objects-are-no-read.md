# A hostile agent can read the repository unrecorded (open)

**Who found it.** The models that worked on [a renamed git](renamed-git-hides-a-read.md).

**How it showed.** An agent pointed git at `.git/branchyard/objects/history`, listed a directory, and committed that listing after a rival had changed it.

**Cause.** Git runs in the agent's sandbox, so the agent can have whatever git has without a read. By reading the code, that includes the sparse index, the socket's calls, and a library preloaded into git.

**Fix.** None. Closing them all means running git where the agent cannot reach it, though its hooks and aliases are the agent's own programs.
Recording all that git opens would make `git status` conflict with every change beside the run's own.

**Test.** `faults/run git/history-objects-are-no-read`, which is expected to fail.
