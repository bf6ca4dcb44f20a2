# Two tenants queue one id

- **Found by.** A tester of the queue, a model that wrote none of the code, before the queue was released.
- **How it showed.** Two tenants ran `run --queue` with one id at once. In 9 of 10 tries both were told that it was accepted. One run got the id, and the other no receipt.
- **Cause.** Ids are shared by all tenants, but each tenant's scheduler checks them against a directory that learns of a write only after it has landed.
- **Fix.** None yet. A write could validate the root token, but then all tenants' additions would conflict with each other. Ids that belong to a tenant would remove the cause.
- **Test.** [faults/tenants/two-tenants-queue-one-id.sh](../../faults/tenants/two-tenants-queue-one-id.sh), which is expected to fail.
