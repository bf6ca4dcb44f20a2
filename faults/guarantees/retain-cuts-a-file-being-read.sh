#!/usr/bin/env bash
# Under retain, a version that is still in use stays. But `cat` of a large file into a slow reader stops partway, as "older than
# the history", if the file is replaced meanwhile. The bytes that it was reading are then gone for good.
# Breaks: O9, docs/operations.md ("Receipts stay, and so does any version that is still in use").
# Cause (read): gateway/export.go pins the version of an export, but not that of a request for OneFile.
# Repeats: 3 of 3. CONTROL=1 leaves out retain.
. "$(dirname "$0")/../lib.sh"
up
size=60000000
land "head -c $size /dev/urandom > big"
[ -n "${CONTROL:-}" ] || must by retain 1
by cat big 2>cat.log | {
	dd bs=1 count=1 status=none
	land 'echo small > big'; land 'touch a'; land 'touch b'
	sleep 35 # two passes of collection
	cat
} | wc -c >count
[ "${PIPESTATUS[1]}" = 0 ] || exit 2
[ "$(cat count)" = $size ] || fail "cat gave $(cat count) of $size bytes: $(cat cat.log)"
