# A revocation left the token valid

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `tenant revoke` exited 0 and revoked nothing when the token had a space or a carriage return after it, or was the operator's.

**Cause.** Clients trim a token, and the revocation did not. A token that matched nothing passed, since the call may be repeated.

**Fix.** The token is trimmed. One that matches nothing is refused if it opens anything else, or is not a whole token of this cluster. A token with one wrong letter [was mended later](mistyped-revocation-leaves-the-token-valid.md).

**Test.** `faults/tenants/revoke-leaves-the-token-valid.sh`.
