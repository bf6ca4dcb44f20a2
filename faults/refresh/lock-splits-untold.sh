#!/usr/bin/env bash
# A program holds a lock on a file that the branch then replaces, so the lock keeps nobody out. That must not go untold.
#   (none)   an agent makes a lock file, and asks for a restart
#   open     an open branch's commit says `restarted`
#   hidden   a refresh, where the holder is not dumpable and the worker is not root
# Breaks, if it fails: docs/agents.md, "Files that stay open".
# Needs root and `setpriv` for the last.
# Other cases: open hidden
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
if [ "${CASE:-}" = hidden ]; then
	cp "$BY" by && chmod 777 "$T" by || exit 2
	by() { setpriv --reuid 65534 --regid 65534 --clear-groups env HOME="$T" "$T/by" "$@"; }
	trap 'by down >/dev/null 2>&1; clean' EXIT
fi
up
land 'echo first >round'
lock="import ctypes, fcntl, os, subprocess, time
if '${CASE:-}' == 'hidden': ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # PR_SET_DUMPABLE
fcntl.flock(os.open('lock', os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)"
if [ -z "${CASE:-}" ]; then
	by run -- python3 -Bc "$lock
import branchyard
branch = branchyard.Branch(); branch.expect_repair()
while True:
    open('round').read(); open('/cache/ready', 'w').close()
    while not os.path.exists('/cache/go'): time.sleep(0.05)
    with open('out', 'w') as out: print(subprocess.run(['flock', '-n', 'lock', 'true']).returncode, file=out)
    branch.submit_or_restart()" >said 2>&1 &
	await 60 by run -- test -e /cache/ready
	land 'echo second >round'
	land 'touch /cache/go'
	wait $! || { cat said; fail "the run did not land"; }
	[ "$(by cat out)" = 1 ] || { cat said; fail "two programs held one lock"; }
	exit 0
fi
id=$(by branch open) || exit 2
# shellcheck disable=SC2016
must by branch exec "$id" -- sh -ec 'python3 -Ic "$0" >/dev/null 2>&1 & until [ -e /tmp/up ]; do sleep 0.01; done' "$lock
open('/tmp/up', 'w').close(); time.sleep(600)" </dev/null
if [ "$CASE" = open ]; then
	must by branch exec "$id" -- sh -ec 'mkdir notes; touch notes/a' </dev/null
	land 'touch notes'
	by branch commit "$id" --json >said
	[ "$(jq .restarted said)" = true ] || { cat said; exit 2; }
else
	land 'echo rival >lock'
fi
by branch refresh "$id" >>said 2>&1
by branch exec "$id" -- flock -n lock true </dev/null || exit 0
grep -q 'only the old file locked' said || { cat said; fail "two programs held one lock, and nobody was told"; }
