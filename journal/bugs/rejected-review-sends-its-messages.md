# A rejected review sent its messages

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** A review was merged and reverted in git, and a person edited another line of its file. The import raised the run's counter and sent its message.
- **Cause.** Any change to one of the review's paths counted as the review's.
- **Fix.** A review stands if git's revert of it would change the revision. Where that revert conflicts, the newest commit at which it does not decides, and a merge that took the other side's file has rejected it.
- **Test.** "a review that was rejected" in `TestImportsProveWhatTheyLand`.
