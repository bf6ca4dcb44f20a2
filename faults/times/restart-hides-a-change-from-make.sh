#!/usr/bin/env bash
# An agent builds in /tmp from a source that a rival has just changed, and loses. submit_or_restart gives it a fresh branch, and its make must then build again.
# With CASE=edited the restart takes back the agent's own edit instead.
# Other cases: edited
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf '/tmp/out: src\n\tcp src /tmp/out\n' >Makefile; echo 1 >src; echo 1 >NEWS"
if [ -z "${CASE:-}" ]; then ours=true theirs='echo 22 >src'; else ours='echo edited >src' theirs='echo 22 >NEWS'; fi
timeout 120 "$BY" run --id agent -- python3 -c "
import branchyard, os, subprocess, time
branch = branchyard.Branch()
branch.expect_repair()
subprocess.run('cat src NEWS; $ours; echo has read', shell=True, check=True)
while not os.path.exists('/cache/landed'):
    time.sleep(0.1)
while True:
    subprocess.run('make; cp /tmp/out out', shell=True, check=True)
    branch.submit_or_restart()
" >agent.log 2>&1 & agent=$!
has_read() { by logs agent | grep -q 'has read'; }
await 60 has_read
land "$theirs"; land "touch /cache/landed"
wait $agent || { cat agent.log; exit 2; }
[ "$(by cat out)" = "$(by cat src)" ] || fail "src is '$(by cat src)', and the output that landed is '$(by cat out)'"
