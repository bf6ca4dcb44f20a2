#!/bin/bash
# A required check that could not start a process must fail, also on a worker with no cgroups, where RLIMIT_NPROC refuses the fork.
# Promised by: docs/sandbox.md, a check that is refused anything for a limit fails.
# CONTROL=1 leaves out --no-cgroups.
. "$(dirname "$0")/../lib.sh"
flags=(--no-cgroups); [ -z "${CONTROL:-}" ] || flags=()
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 "${flags[@]}"
# It scans each file in a process of its own, and fails if one of them reports a match. None ends before all have started.
must by tenant set red --max-processes 20 --required-check '! (mkfifo /tmp/forking; exec 3<>/tmp/forking 4</tmp/forking
	for file in *.txt; do (exec 3>&-; read -r _ <&4; grep FORBIDDEN "$file") & done; exec 3>&-; wait) | grep -q .'
by run --tenant red -- sh -c 'echo FORBIDDEN >z.txt' 2>&1 | grep -q check_failed || exit 2
if by run --tenant red -- sh -c 'for n in $(seq 40); do echo fine >$n.txt; done; echo FORBIDDEN >z.txt'; then
	fail "the check could not fork, and z.txt has landed with: $(by cat z.txt)"
fi
echo ok
