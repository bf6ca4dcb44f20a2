# Open calls outlived limits and tokens

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An import landed, and a run started, 15 s after they were forbidden.
- **Cause.** A call was judged when its headers came.
- **Fix.** Imports carry a permit too, and a request's body ends when its token is revoked.
- **Test.** [faults/tenants/open-calls-outlive-limits.sh](../../faults/tenants/open-calls-outlive-limits.sh), which fails at 9887434.
