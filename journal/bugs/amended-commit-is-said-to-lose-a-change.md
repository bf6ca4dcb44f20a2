# An amended commit was said to lose a change

- **Found by.** The second whole run of CI, in `TestAResetAfterARefreshKeepsOthersCommits`.
- **How it showed.** An agent amended the trunk's last commit, and a rival then added a line next to that commit's. The next `git reset` exited 128, saying that a change of the agent's had been taken out. None had.
- **Cause.** A move [now tells of each change that it drops](refresh-strips-a-committed-fix.md). It also moves the amended commit's parent, which lacks the trunk's line, and took that lack for the agent's change. The test met this only when Go ranged over its two cases in the less usual order.
- **Fix.** Nothing is reported of a commit that only takes in other runs' changes.
- **Test.** The same one, which now takes its cases in both orders.
