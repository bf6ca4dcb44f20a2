#!/usr/bin/env bash
# A machine with the leader and a worker pauses for a few seconds. Another leader is elected, and a change to a file that the worker's agent
# has read is acknowledged. Only then does the agent call refresh, which must print that change. But the old leader resumes, and answers
# before its peers' packets reach it: the refresh prints nothing, and the agent goes on reading the old bytes. An --auto-apply
# agent's reads are not validated later. SIGSTOP alone, with no held links, can show it too, but did so in only 1 pause of 15.
# Breaks: S2, S6; docs/agents.md, "A refresh sees every commit that was acknowledged before it".
# Cause (read): internal/sequencer/ledger/term.go, answer, sends a Check that found no change with no quorum ("timeless"). That suits a poll, but
#   internal/worker/branch/refresh.go, advance, takes the same answer as proof that the branch is at the head.
# Repeats: 5 of 5. CONTROL=1 pauses a follower in place of the leader.
# Takes: 110 s
if [ -z "${ROUND:-}" ]; then # about one cluster in five never shows it, for a reason that was not traced
	for round in 1 2 3 4 5; do ROUND=$round "$0" || exit; done
	exit 0
fi
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
declare -A pid
paused=
trap '[ -z "$paused" ] || kill -CONT $paused; by kill agent >/dev/null 2>&1; { kill -9 $(running "${pid[@]}"); wait "${pid[@]:-0}"; } 2>/dev/null; clean' EXIT
await() { for _ in $(seq 1000); do eval "$1" && return; sleep 0.03; done; echo "SETUP FAILED: $1"; exit 2; }
node() { by status --json | python3 -c "import json, sys; print([n['$1'] for n in json.load(sys.stdin)['nodes'] if $2][0])"; }
all_up() { by status --json 2>/dev/null | python3 -c "import json, sys; sys.exit(any(n['state'] != 'up' for n in json.load(sys.stdin)['nodes']))" 2>/dev/null; }

must by up --sequencers 3 --stores 1 --gateways 1 --workers 2
must by tenant set default --allow-apply
for n in 1 2 3; do must by node stop sequencer-$n; cp "$BRANCHYARD_DIR/nodes/sequencer-$n.json" .; done
python3 "$LIB/heldlinks.py" sequencer-?.json >links.log 2>&1 &
MOCK=$!
await 'grep -q ready links.log'
for n in 1 2 3; do
	"$BY" serve --config "$T/sequencer-$n.json" --data "$BRANCHYARD_DIR/data/sequencer-$n" >sequencer-$n.log 2>&1 &
	pid[sequencer-$n]=$!
done
await all_up
land 'echo 0 > f'

must by run --detach --id agent --auto-apply -- python3 -Ic '
import os, socket, time
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
replies = link.makefile("rb")
def call(*fields):
    link.sendall(b" ".join(b"%d" % len(f) for f in fields) + b"\n" + b"".join(fields))
    status, *result = [replies.read(int(n)) for n in replies.readline().split()]
    assert status == b"ok", result
    return result
call(b"read", b"f")
report = open("/cache/report", "w", buffering=1)
for i in range(1, 5):
    while not os.path.exists(f"/cache/go-{i}"):
        time.sleep(0.02)
    print("asking", i, file=report)
    if news := call(b"refresh"):
        call(b"acknowledge", news[0])
    print("answer", i, "news" if news else "nothing", call(b"read", b"f")[0].split()[-1].decode(), file=report)'
await 'flag=$(find "$BRANCHYARD_DIR/data" -name report 2>/dev/null | head -1); [ -n "$flag" ]'
# shellcheck disable=SC2154 # eval sets it
cache=$(dirname "$flag") name=${flag#"$BRANCHYARD_DIR/data/"}
worker=$(node pid "n['name'] == '${name%%/*}'") || exit 2
leads=True
[ -z "${CONTROL:-}" ] || leads=False
for i in $(seq 3); do
	await all_up
	sequencer=$(node name "n['role'] == 'sequencer' and n['leader'] == $leads") || exit 2
	paused="$worker ${pid[$sequencer]}"
	kill -STOP $paused
	touch "held-$sequencer"
	sleep 2.5 # so that the gateway sends the next run to the other worker
	must timeout 6 "$BY" append f "$i"
	touch "$cache/go-$i"
	await "grep -qx 'asking $i' '$flag'"
	sleep 0.1
	kill -CONT "$worker"
	sleep 0.0$((i % 3 * 4))
	kill -CONT "${pid[$sequencer]}"
	paused=
	sleep 0.3
	rm "held-$sequencer"
	await "grep '^answer $i ' '$flag'"
	grep -qx "answer $i news $i" "$flag" || fail "line $i was acknowledged, but the refresh after that missed it: $(tail -1 "$flag")"
done
