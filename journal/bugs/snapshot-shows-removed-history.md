# A snapshot showed removed history

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** A run from a stale snapshot found a deleted password with `git log -p`.
- **Cause.** A run opened the history at its own version.
- **Fix.** A history has an id. A run is shown it only if the head still has that one, and a restored repository is moved off it first. That costs a call to the leader when a repository with a history is opened or moved.
- **Test.** [faults/crossings/snapshot-shows-removed-history.sh](../../faults/git/snapshot-shows-removed-history.sh).
