# A joined worker cannot restart once its token is revoked (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** It exits and asks for a new token, with which it joins.

**Cause.** It keeps only its key, and joins anew at each start.

**Fix.** None was tried. It would have to prove that it holds the key.

**Test.** `faults/rollout/joined-worker-cannot-restart-after-revoke.sh`, which is expected to fail.
