# `git show` destroyed an open branch

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** `git show` or `git worktree add` ended an open branch's sandbox and dropped its edits, once a rival had changed a file that git then opened.

**Cause.** Refusing git an outdated file was a conflict for all but a sixth attempt and an agent that had refreshed.

**Fix.** An open branch, and an agent that has called `expect_repair`, are now treated as those are: the command starts again, or [fails](another-program-fails-on-a-changed-file.md). `worktree add` moves the repository first.

**Test.** `faults/run git/git-show-destroys-an-open-branch`.
