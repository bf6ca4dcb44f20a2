# Fault scripts signalled processes that were not theirs

One case failed because its gateway had exited for no reason that we could see. Beside it, another had just run `jobs -p | xargs kill`.
In a script, that list keeps jobs that ended long ago, and process ids wrap quickly under the suite. So up to 40 stale ids got SIGTERM, and a thread's id serves as well as a process's.
We confirmed the stale list, but could not prove that it hit that gateway. The suite was also running when [an agent of a long trial](../holding-by-age.md) got SIGTERM.

Cases now signal only the jobs that are still running.
