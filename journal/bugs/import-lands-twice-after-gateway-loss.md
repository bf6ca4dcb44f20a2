# An import landed twice

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Its second try committed, the gateway died before answering, and a third try erased a later commit.
- **Cause.** Each try that reserved took a new id and a new plan, and never asked what had become of the one before.
- **Fix.** Once a plan has been sent, the client sends only that plan again, under the same ids, until a receipt says what happened. It also chooses the id of the run that a rule's check needs.
- **Test.** [faults/bridge/import-lands-twice-after-gateway-loss.sh](../../faults/imports/import-lands-twice-after-gateway-loss.sh).

The script waited for a folder's second try, which no longer exists. It now has a repository lose to a change of mode, and reverts the import before the gateway dies. `CASE=folder` keeps the folder. Its first rewrite also edited the file, and so passed on 0.4, where the second import then conflicted.
