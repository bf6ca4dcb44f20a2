# The repair of an apply showed a source older than its output

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A dry run built, and a rival changed a source. `apply --depends '*.src' --repair make` found nothing to do, and the stale output landed.

**Cause.** The kept changes had just been written, so they were newer than every committed file. Only a rebase moved stale files after them.

**Fix.** The stale files that the changes leave alone now come after them, in the order of their commits.

A file whose change was left out stayed older, since it might have been an output. [Outputs are now known](../outputs-and-sources.md), and applied ones are as old as their fork.

**Test.** `faults/times/apply-repair-shows-source-older-than-output.sh` and `faults/apply/apply-repair-shows-a-left-out-source-as-old.sh`.
