# Kept changes cannot do without a dropped write

- **Who found it.** A tester of the fixes to repairs and clients, a model that wrote none of the code. Release 0.4 does not have it.
- **How it showed.** A branch and a rival removed the same file. The branch refreshed, and was closed. `apply` refuses its other changes, and so does `apply --repair` unless the command makes that file again.
- **Cause.** Dropped writes are kept until the agent finishes, and a repair command must change each of their paths.
- **Fix.** None yet. Either a write that the head already has is not missing, or whoever applies needs a way to go on without one.
- **Test.** `faults/apply/closed-branch-cannot-waive-a-write.sh`.
