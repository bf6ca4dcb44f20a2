# A merged review blocks imports

- **Who found it.** A tester of the fixes to reviews, reverts and unread replies, a model that wrote none of the code.
- **How it showed.** A run was applied, and its review branch was merged on the git host too. A later edit to the same file could not be imported, even after merging the newest export. Release 0.4 imports it.
- **Cause.** [An earlier fix](reviewed-run-lands-twice.md) refused any import with the commit of a review that had landed, if it changed one of that commit's files.
- **Fix.** The import also names the version of its export. If the run had landed by then, git has merged the two copies, so the import neither checks nor claims its markers.
- **Test.** `faults/operator/merged-review-blocks-imports.sh`.
