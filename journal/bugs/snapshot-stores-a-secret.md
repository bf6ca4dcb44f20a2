# A snapshot stored a secret

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** A secret in an agent's git message went into a snapshot and a backup. After a restore it landed in the clear.

**Cause.** The message was masked only as it landed, with the secrets of that time.

**Fix.** A snapshot's message and author are masked. If a secret is in that message or in a text file of `.git`, such as a reflog, the snapshot leaves the repository out, and the run's log says so.
That costs its commits, index and stash, but none of its files. Files are never masked, so a secret that an agent writes into one is still stored.

**Test.** `faults/crossings/snapshot-stores-a-secret.sh` and `TestAnOpenBranchFollowsItsTenantsSecrets`.
