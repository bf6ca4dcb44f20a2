#!/bin/bash
# A repair command that leaves a dropped write unwritten has the agent run again. Instead, with --resume, if the repair
# command saves a snapshot between its turns and its worker is then lost, the run's own command is started on that
# snapshot. It finds its work done and exits 0. The repair never finishes, and the run commits without the dropped edit.
# Breaks: docs/agents.md, the agent is run again if the repair "leaves a dropped write unwritten"; N4.
# Cause (read): save in internal/worker/lifecycle/snapshot.go does not note that a repair command is at work, and
# resumeAfterLoss in restore.go clears start.stale, so neither repairInherited nor sealWork's check of Unwritten applies.
# Repeats: 3 of 3. CONTROL=1 leaves out the loss of the worker.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
. "$LIB/gate.sh"
up_with_two_workers
land 'echo first >library; echo state/ >.gitignore'
agent='if [ ! -e state/done ]; then
		echo function >>library; echo "calls it" >caller; mkdir state; touch state/done
		branchyard snapshot --keep state; '"$(gate)"'
	fi'
repair='branchyard refresh >state/news; branchyard snapshot --keep state; echo repairing; sleep 5; echo function >>library'
must by run --id task --detach --resume --repair "$repair" -- sh -ec "$agent"
says() { by logs task 2>&1 | grep -q "$1"; }
await 30 at_gate
land 'echo rival >library'
open_gate
await 30 says repairing
[ -n "${CONTROL:-}" ] || kill -KILL "$(pid_of "$(worker_of task)")"
outcome=$(timeout 90 "$BY" receipt task --wait --json | jq -r .outcome)
echo "$outcome. caller: $(by cat caller), library: $(by cat library | xargs)"
[ "$outcome" != committed ] || by cat library | grep -q function || fail "the run committed half of its work"
