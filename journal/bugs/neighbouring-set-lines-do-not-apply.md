# Neighbouring `set_line` calls merged only in a plain commit

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** `apply`, a refresh, a check and a snapshot each conflicted.
- **Cause.** They merged three files' bytes, which takes both sides for rewrites. A snapshot kept no draft.
- **Fix.** They set the lines again on the newer file. `apply` cannot tell a rival's rewrite from its typed calls, so it asks that each line has kept its text and number.
- **Test.** `TestTypedEditsMergeAlikeOnEveryRoute`.
- **What failed on the way.** A snapshot still conflicted now and then, once the leader had forgotten the changes since its version. The entries that it set are then compared in the two files, as for `apply`.
