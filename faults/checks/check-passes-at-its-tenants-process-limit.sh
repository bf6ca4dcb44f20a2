#!/bin/bash
# A worker has a limit of 400 process ids, as a pod or a unit's TasksMax gives it, so one tenant may use 100. A required check cannot start a process
# for that reason, and takes that for "nothing found". The run must end `check_failed`. It needs root, and either version of cgroups.
# Breaks: docs/sandbox.md, a check that is refused anything for a limit fails.
. "$(dirname "$0")/../lib.sh"
own=$(awk -F: '$2 == "pids" { print "/pids" $3 }' /proc/self/cgroup)
box=/sys/fs/cgroup${own:-$(sed -n 's/^0:://p' /proc/self/cgroup)}/box-$$
must mkdir "$box"
unbox() { find "$box" -depth -type d -exec rmdir {} + 2>/dev/null; }
trap 'clean; within 6 unbox' EXIT
echo 400 >"$box/pids.max" || exit 2
up
must by node stop worker-1
(echo $BASHPID >"$box/cgroup.procs" && must by node start worker-1) || exit 2
# It scans each file in a process of its own, and fails if one of them reports a match. None ends before all have started.
must by tenant set red --required-check '! (mkfifo /tmp/forking; exec 3<>/tmp/forking 4</tmp/forking
	for file in *.txt; do (exec 3>&-; read -r _ <&4; grep FORBIDDEN "$file") & done; exec 3>&-; wait) | grep -q .'
by run --tenant red -- sh -c 'echo FORBIDDEN >z.txt' 2>&1 | grep -q check_failed || exit 2
by run --tenant red -- sh -c 'for n in $(seq 130); do echo fine >$n.txt; done; echo FORBIDDEN >z.txt' >said 2>&1 &&
	fail "the check could not fork, and z.txt has landed with: $(by cat z.txt)"
grep -q 'check_failed.*could not start another process' said || fail "the run said: $(cat said)"
