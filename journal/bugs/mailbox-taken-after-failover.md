# A new tenant took a mailbox after a change of leader

- **Found by.** It was on the list of known bugs, from a reading of the code. A model that also wrote the fix showed it.
- **How it showed.** A message that a tenant sent to its own mailbox went to the new tenant.
- **Cause.** Only the leader's memory had the names that live runs use.
- **Fix.** The gateway also asks the workers when it makes a tenant. That covers a full table of names too.
- **Test.** [faults/tenants/mailbox-taken-after-failover.sh](../../faults/tenants/mailbox-taken-after-failover.sh), which fails without the fix.

A worker that is silent for half a second just then is passed over.
