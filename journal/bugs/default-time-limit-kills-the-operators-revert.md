# The tenant `default`'s limits stopped the operator

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** Its `--max-timeout` killed the operator's revert, and its `--max-reads` aborted a typed call.

**Cause.** The worker took both from the tenant under which the run is listed.

**Fix.** The operator's own runs have no quota of time, and at least the default quota of reads. A higher one still applies, since it is the only way to let a very large revert read more.

**Test.** `faults/tenants/default-time-limit-kills-the-operators-revert.sh`.
