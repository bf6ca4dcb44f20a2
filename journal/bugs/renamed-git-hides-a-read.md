# A renamed git hid a read

**Who found it.** A tester of the gaps that the journal admits, a model that wrote none of the code.

**How it showed.** An agent ran git through a link named `git-branchyard`, listed a directory unrecorded, and committed that listing after a rival had changed it.

**Cause.** The worker trusted any process of that name to have described its command.

**Fix.** The name counts only if the process's parent runs the sandbox's own binary, which the worker sees for itself. So the sandbox's git now stays as the parent of every described command.
That costs a waiting process, and three more looks at `/proc` for each object. Neither was timed.

A hostile agent still has [other ways](history-objects-are-no-read.md).

**Test.** `faults/run git/renamed-git-hides-a-read`.
