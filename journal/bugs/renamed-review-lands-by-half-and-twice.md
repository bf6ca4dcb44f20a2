# A renamed review landed by half, and twice

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** A reviewer renamed a run's one new file. It landed without the run's counter, and `apply` landed it again.
- **Cause.** Only the review's own paths were looked at, so a rename read as a rejection.
- **Fix.** The review's files are followed through the renames that git finds. A review that was imported while reverted lies under the base when it is brought back, so the import follows git's "This reverts commit" twice to find it. If its run has ever landed, or has been forgotten, only the files come back. So they do if the revert's message no longer names the commit.
- **Test.** "a renamed review" and "a review whose revert is reverted" in `TestImportsProveWhatTheyLand`.
