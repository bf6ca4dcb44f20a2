# The default tenant reverts imports of 0.4

- **Who found it.** A tester of upgrades, a model that wrote none of the code.
- **How it showed.** After an upgrade, `revert --all-of default` deleted the project that the operator had imported under 0.4.
- **Cause.** Release 0.4 stored the operator's imports, reverts and policies as the default tenant's.
- **Fix.** Once the upgrade is complete, the leader marks that tenant's own commits. A revert takes an unmarked one of those kinds for the operator's, who can still revert it by its id.
- **Test.** `faults/rollout/default-reverts-imports-of-0.4.sh`.
