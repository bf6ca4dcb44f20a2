# `submit` can exit 0 before a check that fails

- **Found by.** Comparing runs under a required check before and after [a rolling upgrade](../last-checks.md).
- **How it showed.** `branchyard submit && echo landed` printed its word in 10 of 150 runs that then ended `check_failed`, and in 8 of 150 with 0.5. Nothing landed, and the receipts were right.
- **Cause.** `submitFromAgent` asks for the agent to be stopped and then replies that nothing is stale, so the reply races the kill. This was read, not traced.
- **Fix.** A submission that stops its agent and has not landed gets no reply, and the socket stays open until the processes are gone. Closing it first would have `submit` fail for a moment instead.
- **Test.** `TestASubmissionThatHasNotLandedGetsNoReply`, and the script of this name. Of 300 runs on busy cores, 24 went on after `submit` before the fix, and none after.
