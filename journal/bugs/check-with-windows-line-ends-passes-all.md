# A check with Windows line ends passed everything

- **Found by.** A tester of files as people save them, a model that wrote none of the code.
- **How it showed.** `! grep -q WORD FILE`, saved with CRLF, looked for a file whose name ends in a carriage return, and so always passed.
- **Cause.** Any text was passed on to the shell.
- **Fix.** A gateway refuses such a script for a required check, a set-up step or an `apply`, and names the cause. A policy's check of several lines gets line feeds, and so does a required check that an older release stored, whether it is upgraded or restored.
- **What failed.** The first fix took every carriage return for a line end. A tester showed that a restore then broke `! grep -rq '<CR>' .`, and that an upgraded check still passed everything.
- **Test.** `TestACheckWithCarriageReturnsIsRefusedWithTheCause`, `TestACheckOfSeveralLinesIsTheSameWithWindowsLineEnds` and `TestAStoredCheckRunsWithTheLineEndsThatWereMeant`.
