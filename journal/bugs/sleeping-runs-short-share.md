# Sleeping runs fall short of their share

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They got 42%, with idle CPU.
- **Cause.** They need more sandboxes than there are.
- **Fix.** None yet: it is a [known issue](../../docs/known-issues.md).
- **Test.** [faults/shares/sleeping-runs-short-share.sh](../../faults/tenants/sleeping-runs-short-share.sh), which is expected to fail.

No fix is possible without preempting or idling another tenant.
