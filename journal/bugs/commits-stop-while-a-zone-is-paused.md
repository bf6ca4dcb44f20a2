# Commits seemed to stop while a zone was paused

- **Who found it.** A model that wrote none of the code, in [a recorded load](../checks-of-the-fixes-since-0.4.md).
- **How it showed.** No commit landed for up to 6.1 s while every node of one zone was stopped. A load of the same kind repeated that in 4 of 38 pauses, with 5.0 to 7.3 s.
- **Cause.** The load's 24 clients each wait for one run before they send the next, and all came to be waiting. No such gap began within 2 s of the pause.
  Some had called the paused gateway, and those clients try no other. Some had runs on the paused worker, which start again when its lease ends after 10 s.
- **What settled it.** A second load started four runs a second through the command line, whatever became of the earlier ones. When each created a file in a directory of its own,
  the longest gap in 11 pauses was 0.9 s, and the slowest of those runs took 1.1 s. When each created one in the root, which the other agents list, they were parked for up to 8.4 s behind reservations.
- **Fix.** None is needed in the code. The table of [what stalls](../../docs/guarantees.md#what-stalls) now names the commits that wait for a lost worker's reservations.
- **Test.** None was added. The audit fails on five seconds without a commit.
