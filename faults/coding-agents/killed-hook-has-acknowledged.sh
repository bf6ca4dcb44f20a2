#!/bin/bash
# J3. A harness kills `refresh --hook` (a time limit, an interrupt), and so discards its output. The change must then come again, or
# the agent be run again. Instead, if the kill falls between the acknowledgement and the exit, the run commits on what it never saw.
# The harness here aims its kill: it waits a few microseconds after the hook has printed. It tries up to 300 times.
# Breaks: S6, "Unacknowledged results repeat; exiting then reruns the agent"; B10.
# Cause (read): passOn in internal/cli/refresh.go acknowledges once it has written, before its reader has accepted the result.
# coding-agents/codex-misses-a-late-hook has the same cause.
# Repeats: 3 of 3. CONTROL=1 kills no hook.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >input; touch output'
cat >harness.py <<'END'
import random, subprocess, sys, time

def hook(kill):
    process = subprocess.Popen(["branchyard", "refresh", "--hook"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdin.write(b'{"hook_event_name": "PostToolUse"}')
    process.stdin.close()
    news = process.stdout.readline()
    if news and kill:
        end = time.perf_counter() + random.uniform(0, 0.0004)
        while time.perf_counter() < end:
            pass
        process.kill()
    return news if process.wait() == 0 else None

hook(False)
known, changes, deadline = open("input").read(), 0, time.time() + 20
while changes < 300 and time.time() < deadline:
    news = hook(not sys.argv[1])
    if news is None and not (news := hook(False)):
        print("a hook was killed, and the next had no news")
        break
    if news:
        known, changes = open("input").read(), changes + 1
with open("output", "w") as output:
    output.write(known)
END
"$BY" run --id agent -- python3 -c "$(cat harness.py)" "${CONTROL:-}" &
agent=$! end=$((SECONDS + 15))
for i in $(seq 300); do
	sleep 0.1
	[[ -n $(running $agent) && $SECONDS -lt $end ]] || break
	must by append input "$i"
done
wait $agent || exit 2
version=$(by receipt agent --json | jq .version)
[ "$(by cat input --at "$version")" = "$(by cat output)" ] || fail "the run committed a copy of an input that had changed, and was never told"
