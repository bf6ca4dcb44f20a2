#!/usr/bin/env bash
# When a check must run, `submit` ends the agent. It can exit 0 first, so the agent says that its work has landed, and the check then fails.
# Breaks: `submit --help`, "Commit this run's work ... A failed check ends the run".
# Cause (read): lifecycle/repair.go, submitFromAgent, replies as soon as it has asked for the agent to be stopped.
# Repeats: in about 1 run of 15 on busy cores. CONTROL=1 gives --mend, with which `submit` waits for the check.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --required-check false
seq 60 | xargs -P 4 -I{} "$BY" run --tenant red -- sh -c "touch file; branchyard submit ${CONTROL:+--mend} && echo success" >out 2>&1
! grep -x success out || fail "submit exited 0, and nothing has landed"
