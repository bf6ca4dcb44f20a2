# A revoked token got the status

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It lasted until the gateway's next heartbeat.
- **Cause.** That call skipped the leader for everyone.
- **Fix.** It does so only for the operator.
- **Test.** [faults/workers/revoked-token-gets-status.sh](../../faults/security/revoked-token-gets-status.sh), which fails at 9887434.
