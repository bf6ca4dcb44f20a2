# A branch that was repaired from a running shell never committed

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** Every later `commit` repeated the old conflict.
- **Cause.** It was repeated until a new command started, in case the caller had missed it.
- **Fix.** A caller that has [confirmed](lost-conflict-reply-lands-half.md) the conflict, or whose branch has refreshed since, is held only to what is still owed. After `restarted`, the branch must also have been used.
- **Test.** `faults/refresh/repair-in-a-running-shell-never-commits.sh`.
