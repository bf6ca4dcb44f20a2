# The tenant `default` read the operator's messages

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They were in the logs of the operator's typed calls.
- **Cause.** Those runs belong to `default`.
- **Fix.** They are marked, and only the operator sees them.
- **Test.** [faults/tenants/default-tenant-reads-mail.sh](../../faults/tenants/default-tenant-reads-mail.sh), which fails at 9887434.
