# A snapshot's edit merged under a withdrawn rule

**Who found it.** A tester of the last fix, a model that wrote none of the code.

**How it showed.** A run started from a stale snapshot while the policy went from `lines` to `keys`. It and a rival both added one key, and both landed.

**Cause.** From reading: `oweStaleReads` makes each file's draft before it takes the new policy, and the commit's edit comes from that draft.

**Fix.** [The change that sent ordinary runs down that path](snapshot-cannot-land-after-a-policy-change.md) was undone. Sixth attempts and restarted open branches still take it. The tester could not get a sixth attempt to meet the race, so for those it is not shown, and not fixed.

**Test.** `faults/operator/snapshot-edit-merges-under-the-withdrawn-rule.sh`.
