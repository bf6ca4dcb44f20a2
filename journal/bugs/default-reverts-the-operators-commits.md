# The tenant `default` reverted the operator's commits

**Who found it.** A tester of tenants' guards, a model that wrote none of the code.

**How it showed.** With that tenant's token, `revert --all-of default` undid a restore and so emptied the workspace.

**Cause.** The operator's runs are listed under `default`. Gateways asked for a run's owner, but workers and the leader compared its tenant.

**Fix.** `api.OwnerOf` says whose a run is, and reverts, kills, quotas, pauses and listings all use it. Looking for the same mistake showed that the operator's imports, reverts and changes of policy were not marked as its own at all, so `default` could revert the import that made the workspace. They are marked now. Those that an earlier release stored stay `default`'s, since nothing records who made them.

**Test.** `faults/tenants/default-reverts-the-operators-commits.sh`, and `TestTheOperatorsWorkIsNotTheDefaultTenants`.
`TestApplyAndRevertJudgeAProjectAsAWhole` had `--all-of default` undo the operator's import. It now does the same steps with that tenant's token.
