# A check with Windows line ends passed everything

- **Found by.** A tester of files as people save them, a model that wrote none of the code.
- **How it showed.** `! grep -q WORD FILE`, saved with CRLF, looked for a file whose name ends in a carriage return, and so always passed.
- **Cause.** Any text was passed on to the shell.
- **Fix.** A gateway refuses such a script for a required check, a set-up step or an `apply`, and names the cause. A policy's check of several lines gets line feeds, and so does a tenant's check that is restored from an older backup. A check that is already set is not changed.
- **Test.** `TestACheckWithCarriageReturnsIsRefusedWithTheCause`, `TestACheckOfSeveralLinesIsTheSameWithWindowsLineEnds` and `TestAnOldCheckWithCarriageReturnsIsRestoredWithLineFeeds`.
