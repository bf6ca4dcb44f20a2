# Removing the history broke git in live runs

- **Who found it.** A tester of tenants, a model that wrote none of the code.
- **How it showed.** After a refresh, every command failed with a bad HEAD.
- **Cause.** The history was taken away before the branches that named its commits had been moved.
- **Fix.** The old trunk's own commits stay, without their parents, and the imported tags go.
- **Test.** [faults/tenants/no-history-breaks-git-in-live-runs.sh](../../faults/git/no-history-breaks-git-in-live-runs.sh).
