# A watch skipped commits after a restore

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** `watch --after 20` left out the first 20 commits of the restored cluster.
- **Cause.** A position named no history.
- **Fix.** [A history has an id](../a-history-has-an-id.md).
- **Test.** The script of this name, and `TestAVersionCountsOnlyInItsHistory`.
