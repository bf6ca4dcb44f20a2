# `import --tenant` undid an agent's commit

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A deleted file came back.
- **Cause.** The git tree was filtered by the tenant's rights and the listing was not, so a true export looked foreign.
- **Fix.** Both are filtered alike.
- **Test.** [faults/git/import-as-tenant-forgets-exports.sh](../../faults/imports/import-as-tenant-forgets-exports.sh), which fails at 9887434.
