# An old program's import replaced a later commit

- **Who found it.** It was a lead from reading, which the model that fixed it then showed on real processes.
- **How it showed.** At a new gateway, 0.4's `import` of a folder lost a race, tried again, and undid the winner with exit 0.
- **Cause.** [The fix](folder-import-overwrites-the-winner.md) was in the client.
- **Fix.** Each second try begins by reserving, and the gateway refuses that to an older Go client unless it is a repository's import, which merges. The first try works as before.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
