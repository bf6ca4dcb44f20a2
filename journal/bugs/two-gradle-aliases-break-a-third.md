# Two Gradle aliases broke a third

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** A change that added two aliases under `kotlin` merged with one that may have begun to use `kotlin`. Only the merge was shown, and Gradle was not run.

**Cause.** [The earlier fix](gradle-aliases-break-each-other.md) marked an alias only if it was its group's sole member.

**Fix.** A group's first member is marked, however many it has. So a new alias that is put before the others of its group now conflicts too.

**Test.** `faults/bridge/two-gradle-aliases-break-a-third.sh`.
