# A tenant read the messages of imports that it could not see

- **Who found it.** A tester of tenants, a model that wrote none of the code.
- **How it showed.** `log` showed them to a tenant with a read prefix.
- **Cause.** Every import writes a note about the root, which counted as a visible change.
- **Fix.** In logs and replays, a note counts only for a tenant that may read all of its path. New notes hold hashes in place of the paths that they listed.
- **Test.** [faults/tenants/import-message-passes-read-prefix.sh](../../faults/imports/import-message-passes-read-prefix.sh).

Such a tenant still reads the notes, since its own imports need their commit ids.
