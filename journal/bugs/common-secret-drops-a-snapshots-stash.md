# A common word as a secret drops a snapshot's stash

- **Who found it.** A tester of the fixes to checks and the mount, a model that wrote none of the code.
- **How it showed.** With the secret `USE_TLS=true`, a snapshot has none of the commits, index or stash of git, and `branch snapshot` says nothing. Release 0.4 did not have this.
- **Cause.** [The search for secrets](snapshot-stores-a-secret.md) also covers the settings that the runtime writes under `.git`.
- **Fix.** None yet.
- **Test.** [faults/tenants/common-secret-drops-a-snapshots-stash.sh](../../faults/tenants/common-secret-drops-a-snapshots-stash.sh).
