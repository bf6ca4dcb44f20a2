# Guarding the imported history

Git in every tenant's runs reads the same stored packs, and backups copy them. In 0.4 any tenant without prefixes could write them.

- **Only the operator's token writes or fetches them.** That costs a tenant's imports their history. The operator's next import brings those commits too.
- **The gateway keeps them whole.** An import that changes them depends on the manifest. A manifest must have all its parts, and changing it deletes the parts that it does not list.
- **A damaged history counts as none,** since 0.4 may have stored one. A backup then leaves it out.
- **A history has an id** from its first import until its removal, by which a run at an old version knows that it is gone. A live run that has already opened it keeps it until its repository next moves.

| considered | why not |
| --- | --- |
| Let tenants write, and check the manifest and the packs' checksums | An index with a sound checksum can still give any content for an id. Ruling that out is `git index-pack` and `fsck` on hostile input, in the gateway |
| A history for each tenant | Commit ids would differ between tenants, and each would store the same packs |
| More than sixteen packs | Git opens every index for a missing object, and 0.4's workers refuse such a manifest |
