#!/usr/bin/env bash
# A check should give a fresh checkout's verdict. If the agent takes the read permission from a file, the required check `! git grep FIXME`
# (or `! grep -r`) cannot read it, and passes. Git does not know that bit, so the mirror gets the file as 644, and the same check fails there.
# Breaks: S15; G8, "A check fails if git gives up on a question about files". Like gate-passes-on-a-refusal, but by a mode.
# Cause: internal/worker/branch/check.go, inheritFile (read), gives the check the agent's mode, and neither git's "failed to stat" (exit 1) nor EACCES
#   counts as unanswered (gitshim/worker.go, isFatal; lifecycle/checklimits.go).
# Repeats: 3 of 3. CONTROL=1 leaves out the chmod.
. "$(dirname "$0")/../lib.sh"
up
land 'echo fine > a.c'
must by tenant set default --required-check '! git grep FIXME'
mode=200; [ -z "${CONTROL:-}" ] || mode=644
by run -- sh -c "echo FIXME >> a.c; chmod $mode a.c"
must by export --git mirror
! git -C mirror grep FIXME || fail "the run landed, and its check fails in a fresh checkout"
