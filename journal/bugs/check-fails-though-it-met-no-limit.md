# A check failed though it met no limit

- **Who found it.** A tester, a model that wrote none of the code. The watch's author had foreseen the first way.
- **How it showed.** Four checks that pass in release 0.5 failed for "a limit": a thread that starts others during an `exec`, a test that lowers its own limit on processes,
  and, without cgroups, one that lowers its limit on memory or tries for huge pages, as PostgreSQL does.
- **Cause.** The watch went by the error's number alone.
- **Fix.** It compares the program's rlimit with the sandbox's, and leaves huge pages out. A thread that is refused another is kept until all the rest have stopped, by when an `exec` has killed it.
  Stopping at each `exec` would have told too, at a cost to every check. An `exec` that fails late, as for a script with no `#!`, can still fail a check in that race.
- **Test.** The script of this name.
