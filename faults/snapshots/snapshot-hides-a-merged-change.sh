#!/usr/bin/env bash
# An agent that refreshes before every turn keeps its copy of a file under `lines` in the snapshot, as a model keeps its conversation.
# A rival then changes another line. A refresh must report that, and does in the run that took the snapshot. In a run from the snapshot,
# or after --resume, it prints nothing: the branch was moved past the change before the agent started. The agent writes its next
# version of the file, which lands with no conflict and takes back the rival's acknowledged commit.
# Breaks: S6 ("reports every changed read"), R8 ("Nothing refreshes unasked"), N3 ("If they are stale it starts at the snapshot's version").
# Cause (read): worker/branch/load.go, reachHead and mergeIntoHead, use catchUp, whose rebase is not `refreshing`, so rebase.go, carry,
#   marks the read as excused and leaves no debt. oweStaleReads (`deferred`: sixth attempts and backups) does the same.
# Repeats: 3 of 3 for each case. CONTROL=1 lets the first run take its second turn itself.
# Other cases: resume
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1
mkdir files
printf '%s\n' one two three four five six seven eight nine >files/list
cat >files/agent.sh <<'END'
set -e
mkdir -p ~/state
catch_up() { # it reads the file again whenever it is told that something has changed
	news=$(branchyard refresh)
	echo "refresh said: [$news]"
	if [ -n "$news" ] || [ ! -e ~/state/list ]; then cp list ~/state/list; fi
}
turn() { catch_up; sed -i "$1" ~/state/list; cat ~/state/list >list; }
if [ ! -e ~/state/list ]; then
	turn s/one/ONE/
	echo "saved $(branchyard snapshot --keep ~/state)"
	[ "$1" = wait ] || exit 1
	until [ "$(branchyard counter get go)" = 1 ]; do sleep "$2"; catch_up; done
fi
turn s/two/TWO/
END
must by import files
printf '[[merge]]\npath = "list"\nrule = "lines"\n' >policy.toml
must by policy set policy.toml
if [ -n "${CONTROL:-}" ]; then how=(wait 0.2); elif [ "${CASE:-}" = resume ]; then how=(wait 600); else how=(exit); fi
must by run --queue --resume --id first -- sh agent.sh "${how[@]}"
for _ in $(seq 300); do snapshot=$(by logs first 2>/dev/null | sed -n 's/^saved //p'); [ -z "$snapshot" ] || break; sleep 0.1; done
[ -n "$snapshot" ] || exit 2
land 'sed -i s/nine/RIVAL/ list; branchyard counter add go 1'
last=first
if [ -n "${CONTROL:-}" ]; then :
elif [ "${CASE:-}" = resume ]; then
	pid=$(by status --json | jq '.nodes[] | select(.role == "worker").pid')
	kill -9 "$pid" || exit 2
	for _ in $(seq 100); do grep -qs . "/proc/$pid/cmdline" || break; sleep 0.1; done
	must by node start worker-1
else
	last=second
	must by run --detach --id second --from "$snapshot" -- sh agent.sh
fi
outcome=$(timeout 100 "$BY" receipt --wait --json $last | jq -r .outcome)
by logs $last
[ "$outcome" = committed ] || { echo "SETUP FAILED: the run ended $outcome"; exit 2; }
by cat list | grep -q RIVAL || fail "no refresh reported the rival's change, and it is gone: $(by cat list | xargs)"
