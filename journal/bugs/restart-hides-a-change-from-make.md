# A restart hid a change from `make`

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** An agent built in `/tmp` just after a rival had changed the source, and lost. After `submit_or_restart` its `make` found nothing to do, and the stale output landed. Release 0.5 does the same.

**Cause.** A restart keeps the sandbox, but its fresh branch showed each file with its stored time, which was before the build.

**Fix.** If there is a mount, the rivals' files arrive as after a refresh, and a source whose edit is taken back counts as written.

**Test.** `faults/times/restart-hides-a-change-from-make.sh`.
