# After a restore, the mirror repeated a queued run

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A backup had a queued run, which then landed and was pushed. After the restore, the mirror imported its commit, and the queue ran it again.
- **Cause.** Only an archive's restore was checked for lost runs.
- **Fix.** After a backup's restore, a later export counts as a lost run's if the importer finds its id in use. A squashed commit names no run, and a tenant finds only its own.
- **Test.** "a queued run after a restore" in `TestMirrorCases`.
