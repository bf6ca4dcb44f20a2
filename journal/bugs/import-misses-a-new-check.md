# An import missed a check that was added meanwhile

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** A file that fails the check landed after the policy.
- **Cause.** Only an import with a merged edit depended on the policy.
- **Fix.** Every import that rewrites a file does. So any change of policy meanwhile is a conflict. A repository's import, which its client merges, also conflicts with a policy that is newer than its base.
- **Test.** [faults/bridge/import-misses-a-new-check.sh](../../faults/checks/import-misses-a-new-check.sh).
