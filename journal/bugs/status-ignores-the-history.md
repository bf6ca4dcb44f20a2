# `status` ignored `--in-history`

- **Found by.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore it gave the new history's head as if it were the old one's.
- **Cause.** `status` and `Ping` need no leader, and without one the header was not looked at.
- **Fix.** A call that names a history always asks the leader.
- **Test.** `TestCommandsThatDidNotDoTheirJobFail`.
