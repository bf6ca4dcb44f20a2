# Two Cargo members merged into a cycle

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** `apply` and `revert` each let two members need one another, and every cargo command failed.
- **Cause.** The two edits of the lockfile had no name in common.
- **Fix.** A member's new need conflicts with a new need of any member that it leads to, unless the rule has a check.
- **Test.** The case "two members each start to need the other" of `TestCases`.
