# A rerun started on an old version

- **Who found it.** A tester of runs' lives, a model that wrote none of the code.
- **How it showed.** After a failed repair, the agent read a file that had been replaced seconds before it began.
- **Cause.** A second branch in one attempt took the first one's version as the head.
- **Fix.** It asks the leader, which costs one call for each such rerun.
- **Test.** `faults/runs/rerun-starts-on-an-old-version.sh`.
