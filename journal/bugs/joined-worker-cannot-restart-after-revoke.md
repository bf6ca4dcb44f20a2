# A joined worker could not restart once its token was revoked

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** It exited and asked for a new token.
- **Cause.** It kept only its key, and joined anew at each start.
- **Fix.** It saves what each join gave it, and starts from that if the same token is now unknown. That certificate was good already, until `node remove` or a rotation. A worker that joined under 0.4 has saved nothing until it first starts with this version.
- **Test.** `faults/rollout/joined-worker-cannot-restart-after-revoke.sh`.
