# A review that was moved in two commits landed by half

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** One commit added a new name for a review's only file, and the next removed the old. The file landed without the run's counter, and `apply` landed it again.
- **Cause.** [An earlier fix](rejected-review-stands-by-a-similar-file.md) wanted one commit to have renamed the file.
- **Fix.** It has also moved if the commit that removed it is no revert, and either that commit has its like or the revision has its very bytes.
- **Test.** "a review that is moved in two commits" and "a rejected review and a similar file" in `TestImportsProveWhatTheyLand`.

A file that is removed first, and later added elsewhere with edits, still reads as a rejection.
