# A restore of an earlier version took later settings

- **Who found it.** The archive's author knew of it. A tester, a model that wrote none of the code, fixed it.
- **How it showed.** With the archiver down, an operator dropped a required check, widened a tenant's prefixes and replaced an image. `restore --from --at` a version before all that brought every change back. The same held for a plain restore if the archiver had been catching up.
- **Cause.** A setting makes no version, so the stores' history lacks it. A segment had the settings of the moment at which it was read.
- **Fix.** The ledger remembers what the last 4,096 changes replaced, up to 1 MiB, without secrets or tokens. A segment carries those made after its start, and a restore undoes the ones after its version. So it has the settings of just before the next commit, which is also the moment up to which it has the receipts of failed runs. Past the bound, the restore names the version whose settings it has.
- **Not chosen.** Making each change a commit would be exact without a bound, but would change what the head means to every client.
- **Test.** [faults/backups/restore-takes-later-settings.sh](../../faults/backups/restore-takes-later-settings.sh), and `TestSettingsRewindToAnyVersion`.
