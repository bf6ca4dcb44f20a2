# Quick rewrites share a second (open)

- **Who found it.** A tester of the faults that the project admits, a model that wrote none of the code.
- **How it showed.** With its bytecode in `/cache`, Python imported the older of two quick commits of one size, and the run committed the result.
- **Cause.** A file that is ahead of the clock is shown just before the branch's first write, so two runs within a second show two versions in that second. After a minute of lead, the stored seconds repeat too.
- **Fix.** None. The promise is [withdrawn between runs](../outputs-and-sources.md#no-time-ahead-of-the-clock), and no file is ahead any more. See below for what was tried.
- **Test.** [faults/admitted/quick-rewrites-share-a-second.sh](../../faults/times/quick-rewrites-share-a-second.sh), which is expected to fail.

One fix was built: show such a file 64 whole seconds before its stored time. The plain case then passed. It failed again once the run had first looked at any recent commit's file, which leaves no room.
It also made `cp -u` into `/cache` keep a stale file, which is right today, and did nothing for the minute. It was taken out.

These were judged on paper:

- Starting every branch's writes after the workspace's newest stored time puts all runs up to a minute in the future while any one file is busy. It leaves the minute.
- Moving writes forward once they have been shown misleads a `make` that has already read their times.
- Having the rewrite wait, as 0.3 did, allows a file one commit a second, which `faults/branch/hot-file-waits-for-the-clock.sh` forbids.

A file that is rewritten more than once a second cannot have a later second each time, a bounded lead, and no wait.

Nor can any time serve once a run has written. Say an earlier run was shown the old version in the second of that write. `cp -u` needs the new version to be later than that, `make` needs it before the write, and Python needs another second.

So the readers would have to wait: after a run that used `/cache` was shown such a file, the tenant's next runs on that worker would start in the next second. That was designed and not built.
It leaves runs that overlap, and those that first look at a later commit's file. Only a walk of the whole cache tells that a run wrote there, and any guess holds some tenants' busy files to a commit a second.

The other end was judged on paper too. A worker can tell that it is about to show a second version in one second, but not whether the run will read anything made from the first.
Deleting what `/cache` gained meanwhile would break the runs that are using it. Starting the attempt again with an empty cache would abort most runs that read a busy file, with or without Python.
