#!/usr/bin/env bash
# One thread has a table of descriptors of its own, and reads a file that the main thread appends to. A refresh must leave it the old bytes.
# With CASE=lock it locks the file instead, and the report must say that the lock keeps nobody out.
# Breaks, if it fails: docs/agents.md, "Files that stay open".
# Other cases: lock
. "$(dirname "$0")/../lib.sh"
up
land 'echo old-old >file'
id=$(by branch open) || exit 2
# shellcheck disable=SC2016
must by branch exec "$id" -- sh -ec 'python3 -Ic "$0" >/dev/null 2>&1 & until [ -e /tmp/up ]; do sleep 0.01; done' "
import ctypes, fcntl, os, threading, time
def hold() -> None:
    assert ctypes.CDLL(None).syscall(436, 999, 999, 2) == 0  # close_range with CLOSE_RANGE_UNSHARE
    file = os.open('file', os.O_RDONLY)
    start = os.read(file, 4)
    if '${CASE:-}' == 'lock': fcntl.flock(file, fcntl.LOCK_EX)
    open('/tmp/up', 'w').close()
    while not os.path.exists('/tmp/go'): time.sleep(0.01)
    with open('/tmp/read', 'wb') as read: read.write(start + os.read(file, 99))
if '${CASE:-}' != 'lock': log = os.open('file', os.O_WRONLY | os.O_APPEND)
threading.Thread(target=hold).start()
time.sleep(600)" </dev/null
land 'echo new-new >file'
by branch refresh "$id" >said 2>&1
if [ "${CASE:-}" = lock ]; then
	grep -q 'only the old file locked' said || { cat said; fail "nobody was told of the lock"; }
else
	got=$(by branch exec "$id" -- sh -c 'touch /tmp/go; until [ -s /tmp/read ]; do sleep 0.01; done; cat /tmp/read' </dev/null)
	[ "$got" = old-old ] || fail "the thread read $got"
fi
