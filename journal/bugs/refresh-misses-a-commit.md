# A refresh trusted a lossy index

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** A refresh prints nothing and the agent goes on reading the old bytes of a file that an acknowledged commit changed, because the gateway's lossy index of changes is trusted.
- **Cause.** A refresh took a gateway's "unchanged" for its answer. The gateway's table forgets a key when another takes its slot.
- **Fix.** The gateway's screen is deleted, and each refresh asks the leader. See [confirmed-answers](../confirmed-answers.md). Three unit tests of the screen went with it. `TestRefresh` no longer demands that a gateway answer.
- **Test.** [faults/store/refresh-misses-a-commit.sh](../../faults/storage/refresh-misses-a-commit.sh).
