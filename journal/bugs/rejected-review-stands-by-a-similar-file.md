# A rejected review stood by a similar file

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** A review was merged and reverted, and a later commit added a file from the same template. The import landed the rejected run's counter.
- **Cause.** [Renames were looked for](renamed-review-lands-by-half-and-twice.md) between the review and the tip in one step.
- **Fix.** One commit must have renamed the file, as seen from each of its parents that has the review.
- **Test.** "a rejected review and a similar file" in `TestImportsProveWhatTheyLand`.
