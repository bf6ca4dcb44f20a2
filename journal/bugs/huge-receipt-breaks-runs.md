# Receipts had no bound

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One request made a receipt of 75 MiB, free of charge, and `runs` then failed for the operator.
- **Cause.** Ids and keys from a request went whole into receipts, and pages were bounded by count.
- **Fix.** The gateway checks those fields, the worker cuts details and lists, the leader bounds and charges a receipt, and pages end at 16 MiB.
- **Test.** [faults/tenants/huge-receipt-breaks-runs.sh](../../faults/tenants/huge-receipt-breaks-runs.sh), which fails at 9887434.
