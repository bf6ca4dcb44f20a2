# A tenant's queued `apply` skipped review

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It landed seconds after the limit was set.
- **Cause.** Being accepted under the limit was taken to mean the operator's.
- **Fix.** The gateway marks the operator's applies, and the leader requires the mark.
- **Test.** [faults/tenants/queued-apply-skips-review.sh](../../faults/apply/queued-apply-skips-review.sh), which fails at 9887434.
