# A second drop forgot a send

**Who found it.** A tester of the fixes to refreshes and snapshots, a model that wrote none of the code.

**How it showed.** Kept changes lacked a send that a conflict had dropped.

**Cause.** Dropping a later receive replaced all that had been dropped at that mailbox.

**Fix.** Earlier sends stay, unless the branch has sent again.

**Test.** `faults/record/second-drop-forgets-a-send.sh`.
