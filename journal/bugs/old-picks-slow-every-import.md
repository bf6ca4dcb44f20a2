# Old picks slowed every import

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** With 40 picks from 0.6 in a workspace of 10,000 files, each import took 26 to 31 s, where it had taken 0.7 s.
- **Cause.** [Each old pick was judged](released-notes-still-drop-commits.md) by a listing of the workspace, and no verdict was stored.
- **Fix.** The import that reaches a verdict stores it in its own note. Rewriting the old note would change its version, which orders the imports.
- **Test.** `TestAnOldPickIsJudgedOnce`.

The first import that lands after the upgrade still pays for every old pick. A shallow clone stores no verdict that an import was no pick.
