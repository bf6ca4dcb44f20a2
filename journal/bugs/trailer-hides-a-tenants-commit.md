# A forged trailer hid a tenant's commit

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** Blame gave the tenant's lines to the operator.
- **Cause.** A worker knew an import by its message's last line.
- **Fix.** The commit must also have written the manifest, or have the time that the manifest gives. For a large history from 0.4, which has neither, it must be the first import in view that wrote the revision's note.
- **Test.** [faults/crossings/trailer-hides-a-tenants-commit.sh](../../faults/imports/trailer-hides-a-tenants-commit.sh).
