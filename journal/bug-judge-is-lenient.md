# The judge of shares is more lenient than the promise

- **Found by.** A tester, a model that wrote none of the code, found it by reading 9887434.
- **How it showed.** It excuses up to 0.1 s of CPU, and takes CPU for the fuller resource if it is not told the capacities. `chaos` and the audit excuse every tenant during an outage.
- **Cause.** A run's CPU cannot be divided below a tick, a real cluster's capacity for commits is not known, and neither tool knows which tenants a lost shard stops.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** `TestKnownLeniencies`, which is expected to fail. It does not cover outages.

No stricter judge was tried. Every report also gives the worst window with no allowance.
