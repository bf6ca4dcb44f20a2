# A renamed git hides a read (open)

**Who found it.** A tester of the gaps that the journal admits, a model that wrote none of the code.

**How it showed.** An agent ran git through a link named `git-branchyard`, listed a directory unrecorded, and committed that listing after a rival had changed it.

**Cause.** The worker trusts a process of that name to have described its command.

**Fix.** None yet, and none was built. Checking the process's program or arguments would stop the script and not the agent. By reading the code, it can also open the objects under
`.git/branchyard/objects/history`, read the sparse index, or ask the socket for an index, and none of those is a read. Closing them all means running git where the agent cannot reach it.
Recording all that git opens would make `git status` conflict with every change beside the run's own.

**Test.** `faults/run admitted/renamed-git-hides-a-read`, which is expected to fail.
