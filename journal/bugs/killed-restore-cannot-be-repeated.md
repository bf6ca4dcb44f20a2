# A killed restore could not be repeated

- **Who found it.** A tester of the archive, a model that wrote none of the code.
- **How it showed.** `restore --from` was killed while it stopped the empty local cluster. Each later try said that the cluster was unavailable.
- **Cause.** To see that the cluster has no commits, it started the nodes only if none was running.
- **Fix.** It starts those that are down, and stops them again.
- **Test.** [faults/backups/restore-takes-later-settings.sh](../../faults/backups/restore-takes-later-settings.sh).
