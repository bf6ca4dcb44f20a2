# A refresh missed an acknowledged commit

- **Who found it.** A tester of the ledger, a model that wrote none of the code.
- **How it showed.** After a commit to a file that a branch has read is acknowledged, refresh prints nothing and the branch keeps showing the old content, if the same commit also changed a file whose key takes the same slot at the gateway (or was a large import).
- **Cause.** A refresh took a gateway's "unchanged" for its answer. The gateway's table forgets a key when another takes its slot.
- **Fix.** The gateway's screen is deleted, and each refresh asks the leader. See [confirmed-answers](../confirmed-answers.md). Three unit tests of the screen went with it. `TestRefresh` no longer demands that a gateway answer.
- **Test.** [faults/ledger/refresh-misses-an-acknowledged-commit.sh](../../faults/ledger/refresh-misses-an-acknowledged-commit.sh).
