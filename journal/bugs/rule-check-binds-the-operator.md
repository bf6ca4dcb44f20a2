# A rule's check took the operator's rights away

- **How it showed.** With a write prefix on the tenant `default`, the operator's `revert`, `append` and `import` ended `forbidden` whenever they touched a file whose rule has a check. Such an import also had to pass the required check of `default`, which the operator's other imports do not. It was never released.
- **Cause.** No program may have the operator's rights, so the whole run lost them once it needed a sandbox.
- **Fix.** The built-in agent keeps them, and only the check's branch drops them. That branch may land the files that the operator changed, and does not list another tenant's private keys among its changes. If the tenant may not read the checked file, the run is still forbidden: `! grep bad FILE` would pass on it.
- **Test.** `TestTheOperatorKeepsItsRightsUnderARulesCheckWhichHasNone`.
