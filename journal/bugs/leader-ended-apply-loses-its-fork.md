# Changes that the leader keeps lose their fork

- **Who found it.** A tester of the fixes to reviews, reverts and unread replies, a model that wrote none of the code.
- **How it showed.** Under `retain 10`, the leader ended a run during its automatic apply, and the receipt said to `apply` it. But `diff` said that its version was no longer kept.
- **Cause.** The horizon waited only for ends that hold kept changes, and [this one](leader-ends-an-auto-apply.md) names a snapshot instead.
- **Fix.** It waits for both kinds.
- **Test.** `faults/apply/leader-ends-an-auto-apply.sh`, case `retain`.
