# An old gateway's `verify` raises a false alarm

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It names a commit that has searches.
- **Cause.** eb55a06 does not hash those.
- **Fix.** It lies in the binary of release 0.1, so [the upgrade steps](../../CHANGELOG.md#upgrading-from-01) avoid it.
- **Test.** faults/search/old-gateway-verify-false-alarm.sh at commit b275c58. It went when a rolling upgrade from 0.1 ceased to be offered.

The fault is in a released program. Declining searches until all gateways are new would be code for old programs alone.
