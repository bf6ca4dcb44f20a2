# An old client's backup saved another tenant's mailbox

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After `restore`, one tenant had another's message.
- **Cause.** The bare name that it asks for can mean the caller's own mailbox.
- **Fix.** The gateway refuses that ambiguous name from the operator at a fixed version.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
