# An open branch's next command got a withdrawn secret

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** `branch exec` just after `tenant set` still had the old secret, and could read outside the new prefix. A commit just after a prefix was widened ended `forbidden`.
- **Cause.** The worker learnt of the change only with its next heartbeat, up to half a second later.
- **Fix.** Each call to an open branch names the gateway's configuration, and the worker waits until it has that, as for a new run. A node of release 0.4 does not.
- **Test.** `faults/tenants/next-command-gets-a-withdrawn-secret.sh` and `faults/tenants/commit-after-a-wider-prefix-is-forbidden.sh`.
