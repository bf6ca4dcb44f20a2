# `submit` can exit 0 before a check that fails

- **Found by.** Comparing runs under a required check before and after [a rolling upgrade](../last-checks.md).
- **How it shows.** `branchyard submit && echo landed` printed its word in 10 of 150 runs that then ended `check_failed`, and in 8 of 150 with 0.5. Nothing landed, and the receipts were right.
- **Cause.** `submitFromAgent` asks for the agent to be stopped and then replies that nothing is stale, so the reply races the kill. This was read, not traced.
- **Why it is open.** Only the agent's output and its calls to the outside are misled, for a moment. Trust the receipt, or give `--mend`.
- **Test.** The script of this name, which may pass or fail.
