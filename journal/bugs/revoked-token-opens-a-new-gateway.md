# A revoked token opened a new gateway

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** A gateway on an empty disk, with no leader in reach, gave its profiles and status to the revoked operator's token.

**Cause.** With no trust heard, it fell back on the hash in its file.

**Fix.** A node that has never heard from a leader takes no token. Profiles also need a trust that was confirmed in the last 10 s, so a cut-off node gives none. Such a gateway still gives its last status, all of which the token could see before it was revoked.

**Test.** `faults/crossings/revoked-token-opens-a-new-gateway.sh`.
