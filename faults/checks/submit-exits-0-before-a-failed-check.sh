#!/usr/bin/env bash
# When a check must run, `submit` ends the agent. It must not exit 0 first, or the agent would say that its work has landed, and the check then fail.
# Breaks: `submit --help`, "Commit this run's work ... A failed check ends the run".
# CONTROL=1 gives --mend, with which `submit` waits for the check.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --required-check false
seq 60 | xargs -P 4 -I{} "$BY" run --tenant red -- sh -c "touch file; branchyard submit ${CONTROL:+--mend} && echo success" >out 2>&1
! grep -x success out || fail "submit exited 0, and nothing has landed"
