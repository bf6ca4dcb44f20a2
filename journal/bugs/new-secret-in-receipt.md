# A new secret appeared in a receipt

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was in the summary of a run that began just after `tenant set`.
- **Cause.** The worker masked by the settings of its last heartbeat.
- **Fix.** It waits for the gateway's configuration first. A secret's quoted form is masked too.
- **Test.** [faults/tenants/new-secret-in-receipt.sh](../../faults/security/new-secret-in-receipt.sh), which fails at 9887434.
