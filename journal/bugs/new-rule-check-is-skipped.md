# A rule's new check was skipped

**Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.

**How it showed.** The operator gave a file a check while a run's required check was running. The run's change to that file landed afterwards, unchecked.

**Cause.** Finding no check was no read of the policy.

**Fix.** A submission names the policy, and the image, secrets and hosts, under which its checks were chosen. If the leader has others, it answers `CHECK_AGAIN`, and the worker runs the checks that apply now.
That is no abort. After four such answers the run ends `forbidden`, with its changes kept. A leader of 0.4 ignores the field.

**Test.** `faults/refresh/new-rule-check-is-skipped.sh`, `TestACommitPassesTheChecksOfItsMoment` and `TestACommitThatWaitsPassesARulesNewCheck`.

Having every rewrite read the policy would be simpler, but each new policy would then run nearly every live agent again.
