# `apply --repair` made one end of a rename

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** A rival changed the target of a dry run's rename. The apply removed the source, and did not name it.
- **Cause.** Kept changes had no record of renames.
- **Fix.** They list the paths that renames tie together, and the applying branch drops those together, with the code that a repair uses. Changes that 0.4 kept have no such list.
- **Test.** `faults/refresh/apply-repair-halves-a-rename.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
