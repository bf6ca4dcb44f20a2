# A backup during an upgrade had no messages

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It exited 0.
- **Cause.** Gateways of eb55a06 read the new form of a mailbox's name as another, empty one.
- **Fix.** `backup` refuses such a gateway, and fails if a listed mailbox gives no message.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
