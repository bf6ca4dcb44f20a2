#!/usr/bin/env bash
# An agent maps a table of records, and finds its first free slot. A rival fills that slot, and the agent refreshes. It then stores its own
# record through the mapping. Both records must land, or the rival's must stay and the run must not commit.
# With CASE=branch the program is in an open branch, which must keep the rival's record, and must not commit as if nothing were lost.
# CONTROL=1 maps the table after the refresh.
# Other cases: branch
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
up
land 'printf "%-8s%-8s%-8s" first - - >table'
cat >agent.py <<'END'
import mmap, os, subprocess, sys, time
def take():
    fd = os.open('table', os.O_RDWR); table = mmap.mmap(fd, 0); os.close(fd)
    return table, table.find(b'-')
folder, control = sys.argv[1:]
held = None if control else take()
if not os.path.exists(folder + '/go'):
    open(folder + '/ready', 'w').close()
    for _ in range(1200):
        if os.path.exists(folder + '/go'): break
        time.sleep(0.05)
    if folder == '/cache': subprocess.run(['branchyard', 'refresh'])
table, free = held or take()
table[free:free + 4] = b'mine'
open(folder + '/done', 'w').close()
if folder == '/tmp': time.sleep(60)
END
await() { echo "for _ in \$(seq 1200); do [ ! -e $1 ] || break; sleep 0.05; done"; }
rival='printf "%-8s%-8s%-8s" first rival - >table'
# shellcheck disable=SC2016 # the sandbox expands these
if [ "${CASE:-}" = branch ]; then
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- sh -c 'python3 -c "$0" /tmp "$1" >/dev/null 2>&1 &'"$(await /tmp/ready)" "$(cat agent.py)" "${CONTROL:-}"
	land "$rival"
	must by branch refresh "$branch"
	must by branch exec "$branch" -- sh -c "touch /tmp/go; $(await /tmp/done)"
	by branch commit "$branch"
else
	by run -- sh -c 'branchyard refresh; exec python3 -c "$0" /cache "$1"' "$(cat agent.py)" "${CONTROL:-}" >said 2>&1 &
	agent=$!
	land "$(await /cache/ready); $rival"
	land 'touch /cache/go'
	wait $agent
fi
status=$?
table=$(by cat table | xargs)
[[ $table = *rival* ]] || fail "an acknowledged record was overwritten: $table"
[ $status != 0 ] || [[ $table = *mine* ]] || fail "the commit succeeded, and its record vanished: $table"
