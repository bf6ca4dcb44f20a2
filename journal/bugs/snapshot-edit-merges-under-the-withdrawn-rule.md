# A snapshot's edit merged under a withdrawn rule

**Who found it.** A tester of the last fix, a model that wrote none of the code.

**How it showed.** A run started from a stale snapshot while the policy went from `lines` to `keys`. It and a rival both added one key, and both landed.

**Cause.** From reading: `oweStaleReads` makes each file's draft before it takes the new policy, and the commit's edit comes from that draft.

**What failed.** Undoing [the change that sent ordinary runs down that path](snapshot-cannot-land-after-a-policy-change.md) left it open to sixth attempts and restarted open branches.

**Fix.** A draft knows the rule that it was made under. If the file's rule is another when the branch is sealed, the change is a replacement, which cannot merge.
The rule is compared, and not the policy's version, so that a change to other files' rules costs no merge.

**Test.** `TestAnEditDoesNotMergeUnderAWithdrawnRule` makes the race happen, and lands the key twice without the fix. `faults/snapshots/snapshot-edit-merges-under-the-withdrawn-rule.sh` tries for it on a cluster.
