# An ignored backup landed

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** `mv old new; sed -i.bak new` committed `new.bak`. So did a check that edited one of the agent's files.
- **Cause.** A backup was compared only with the file's first path, and a check's files had none.
- **Fix.** It is compared with the path that it left too, and stays a backup if the edited file is renamed afterwards. See [what-is-scratch](../what-is-scratch.md).
- **Test.** [faults/mount/ignored-backup-lands.sh](../../faults/agents/ignored-backup-lands.sh), and `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
