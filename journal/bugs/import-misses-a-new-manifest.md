# An import missed a new member of its project

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** A run added a member that needs the old version, while an import raised it. Both landed.
- **Cause.** The import depended on the project's files, and not on there being no others.
- **Fix.** It sends the project's directories. The gateway looks for manifests added since the base, and the commit depends on those directories' names.
- **Test.** [faults/bridge/import-misses-a-new-manifest.sh](../../faults/imports/import-misses-a-new-manifest.sh).

So any new file in the project, while such an import is being sent, costs it a try.
