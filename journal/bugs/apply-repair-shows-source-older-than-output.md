# The repair of an apply showed a source older than its output

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A dry run built, and a rival changed a source. `apply --depends '*.src' --repair make` found nothing to do, and the stale output landed.

**Cause.** The kept changes had just been written, so they were newer than every committed file. Only a rebase moved stale files after them.

**Fix.** The stale files that the changes leave alone now come after them, in the order of their commits.

**What is left.** A file whose change was left out stays older, since it [may be an output](dropped-output-is-newer-than-the-agents-edit.md).
The repair must write that file again, so this shows only if it builds first.

**Test.** `faults/mount/apply-repair-shows-source-older-than-output.sh`. What is left has `faults/mount/apply-repair-shows-a-left-out-source-as-old.sh`, which is expected to fail.
