# A moved file vanished when its path was used again

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** `mv release.sh tools/build/run`, with a stub at the old path and `build/` ignored, landed only the stub.
- **Cause.** Any file at the old path made the moved one a backup.
- **Fix.** A backup must also be named as one: it extends the old name, or has a word such as `bak`. Any other moved file lands, so a wrong guess costs a stray file. A tester showed that to be a key, after `mv .env.example .env` and a checkout of the first. So a name with the same stem is a backup too, and so is any file whose old path has its committed bytes again.
- **Test.** `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
