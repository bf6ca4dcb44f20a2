# The dashboard took a run that gave up for a reader

- **Found by.** A tester of the dashboard, a model that wrote none of the code, found it in a browser at 9887434.
- **How it showed.** Runs raced to claim a file, and those that lost wrote nothing on their next attempt. It advised `tolerate`, which would have spared none.
- **Cause.** A lost attempt's edit is not stored, so the run's last stands for it.
- **Fix.** A loser that changed no file in the end counts as unknown. The first attempt at a fix only added a warning to the advice.
- **Test.** `TestTheDashboardDoesNotTakeALoserThatGaveUpForAReader`, in a browser.

A loser that gives up this file and writes another is still taken for a reader, and the advice says what it does not spare. That is a [known issue](../../README.md#known-issues), which `TestKnownALoserThatWritesElsewhereIsTakenForAReader` shows. A fix needs each conflict to record whether the loser wrote the path, and was not built.

Writing that test showed that the first one's check for no advice read a folded element, which is always empty. It now reads the visible line.
