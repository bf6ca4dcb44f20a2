#!/usr/bin/env bash
# `branch write` fails partway, and the caller commits its other work. Should: the file is whole, and nothing else lands.
# By default the branch is full. With CASE=killed the write dies while it copies, and the agent then adds every file to git's index.
# CONTROL=1 leaves the write out.
# Other cases: killed
. "$(dirname "$0")/../lib.sh"
up
land 'echo whole >data'
[ -n "${CASE:-}" ] || must by tenant set default --scratch 200MiB
id=$(by branch open)
if [ -z "${CASE:-}" ]; then
	must by branch exec "$id" -- sh -c 'head -c 150M /dev/zero >filler'
	[ -n "${CONTROL:-}" ] || ! head -c 100M /dev/zero | by branch write "$id" data || { echo "SETUP FAILED: the write fitted"; exit 2; }
	must by branch exec "$id" -- rm filler
elif [ -z "${CONTROL:-}" ]; then
	by branch exec "$id" -- bash -c 'until [ "$(find . -maxdepth 1 -type f -size +1M)" ]; do :; done; pkill -9 -f "branch[-]file"' </dev/null &
	head -c 200M /dev/zero | by branch write "$id" data
	wait
	by branch exec "$id" -- sh -c 'find . -maxdepth 1 -type f ! -name data -exec truncate -s 1 {} +; git add -A' </dev/null
fi
must by branch exec "$id" -- sh -c 'echo 1 >other'
must by branch commit "$id"
size=$(by cat data | wc -c)
[ "$size" = 6 ] || [ "$size" = $((200 << 20)) ] || fail "$size bytes of the file landed"
[ "$(by run -- ls -A 2>/dev/null | grep -vx .git | xargs)" = "data other" ] || fail "another file landed"
