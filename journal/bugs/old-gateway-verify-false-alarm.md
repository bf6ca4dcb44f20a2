# An old gateway's `verify` raises a false alarm

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It names a commit that has searches.
- **Cause.** eb55a06 does not hash those.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/search/old-gateway-verify-false-alarm.sh](../../faults/search/old-gateway-verify-false-alarm.sh), which is expected to fail.

The fault is in a released program. Declining searches until all gateways are new would be code for old programs alone.
