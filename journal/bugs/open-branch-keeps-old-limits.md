# An open branch kept its old limits

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It landed with no check, outside new prefixes.
- **Cause.** A run took its tenant's settings once.
- **Fix.** Branches take new prefixes at each call and new checks when they land, and the leader enforces both.
- **Test.** [faults/tenants/open-branch-keeps-old-limits.sh](../../faults/tenants/open-branch-keeps-old-limits.sh), which fails at 9887434.
