# A common secret dropped a snapshot's stash

**Who found it.** A tester of the fixes to checks and settings, a model that wrote none of the code.

**How it showed.** With the secret `USE_TLS=true`, every snapshot lacked git's commits and stash. 0.4 kept them.

**Cause.** [The fix for secrets in snapshots](snapshot-stores-a-secret.md) also searched the settings that the runtime itself writes.

**Fix.** It leaves out a fresh clone's settings, and git's own ids and times. A secret that is a word of git's logs, such as `commit`, still drops them, with a line in the run's log.

**Test.** `faults/tenants/common-secret-drops-a-snapshots-stash.sh`.
