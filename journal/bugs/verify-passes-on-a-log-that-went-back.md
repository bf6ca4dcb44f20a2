# `verify` passed on a log that had gone back

- **Found by.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** The sequencers came back on old disks and every run was refused, but `verify` said ok.
- **Cause.** The operator may pass that refusal, to take a backup. Audits then skipped every row above the old head.
- **Fix.** Both kinds of `verify` report the leader's finding as their problem.
- **Test.** `TestAVerifyFailsOnALogThatWentBack`.
