# A merge rule hid a stale output

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** With a rule for the output, one that was applied or refreshed past a rival's edit landed as the newest file. So did any output, if a rule tolerated the read of its source. Release 0.5 does the same.

**Cause.** An edit dropped its file's age, and an applied edit its mark too. A tolerated read is not validated, so nothing knew that the source had changed.

**Fix.** An edit keeps its age, unless the leader merges it with another, which may be a person's. A run that lands an output as new has its tolerated reads validated. Making such outputs old instead would need no conflict, but every later run would build them again.

**Test.** `faults/times/merge-rule-hides-a-stale-output.sh`, and `TestNoStaleOutputIsTakenForCurrentUnderMergeRules`, which passed 12,000 seeds.
