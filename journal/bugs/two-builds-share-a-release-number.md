# Every gate of an upgrade was open beside release 0.6

- **Found by.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Beside a node of commit 1cf97474, `retain --age 30d` was accepted, and that node freed all history once it led. Upgraded stores wrote rows that an old store copied and misread. Hidden keys and `--mend` were ignored by an old worker.
- **Cause.** That commit became a release while this code still had its number, 6. So the cluster took its upgrade for complete from the start.
- **Fix.** This is release 7, and the last is 6. Backups have format 3 once the upgrade is complete. The code that served only nodes of 0.5 is deleted, with four scripts that mixed them in. Such nodes are now refused, and their data still opens.
- **Tests.** `TestWhatAnOldNodeWouldPassOverWaitsForTheUpgrade`, `TestTheLastReleaseIsShutOutOnceEveryNodeIsUpgraded` and `faults/upgrades/`, which now build 1cf97474 as the last release.
