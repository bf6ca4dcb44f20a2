# A retired certificate registered after a rotation

**Who found it.** It was a tester's lead. Its fixer showed it in the ledger, and not on real processes.

**How it showed.** The leader accepted the first heartbeat of a node whose certificate it had just retired.

**Cause.** Only connections were judged, by the trust that came with each node's last heartbeat. That trails the log.

**Fix.** The leader also holds each heartbeat's generation against the log's.

**Test.** `TestNoNodeRegistersWithARetiredCertificate`.
