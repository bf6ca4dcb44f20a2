# Purging a secret stopped the mirror for good

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** After `git filter-branch` had changed an exported commit, the mirror asked for `--base` for ever, even once the tip had been imported with it.
- **Cause.** A commit with a version's trailers and other files always left the base in doubt.
- **Fix.** It does not if the revision reaches it through one that was imported whole.
- **Test.** "an export that was purged" in `TestImportsProveWhatTheyLand`.
