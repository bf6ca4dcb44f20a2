# A commit landed just after `--dry-runs-only`

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It did so 15 times of 15.
- **Cause.** The worker judged by the settings of its last heartbeat.
- **Fix.** A submission says what it was held to, and the leader compares that with the settings in force.
- **Test.** [faults/tenants/commit-just-after-limit-lands.sh](../../faults/tenants/commit-just-after-limit-lands.sh), which fails at 9887434.
