# Trees lack true ids (open)

**Who found it.** It was a known issue of 0.4.

**How it showed.** `git clone /workspace` and libgit2 fail once a directory has changed since the import.

**Cause.** The stores keep no hash of a directory, so [a tree's id is made up](../the-real-git-on-a-lazy-repository.md).

**What was tried.** A build that hashes each directory when it is first named, and keeps the ids in the worker's cache, passes the case.
On 60,000 files with 400 commits, a worker's first `git status` took 3.3 s where it took 0.3 s, and the next run's took 0.4 s. That was one try each on a busy machine.

It was not kept. The first command reads every file and is charged memory for each, and that repeats on each worker, for each tenant's view, every 512 versions.
By proportion that is over a minute and 400 MB for 2M files, so git would stop working in a large, busy workspace. Doing it only in small ones would have a tool fail as its project grows.
Equal trees would also share an id, which the [guard against undoing commits](../git-undoes-no-rival.md) does not expect. A real fix has the stores keep the hashes.

A second build hashed only the directories that had changed since the import, and took the other ids from the imported trees. It passed the case, and four tests of undoing and old commits.
It was not kept either. It knows what has changed only while the import is among the versions that have commits. So a tool would work for 1,023 versions and then fail, and never work after a folder's import.

**Test.** `faults/run git/trees-lack-true-ids`, which is expected to fail.
