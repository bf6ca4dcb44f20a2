#!/bin/bash
# An open branch has a sparse file in /tmp that is longer than its --scratch, as a database's may be. After a conflict its
# --repair should run. Instead the file is unpacked with its holes filled, the disk is full, and all of the work is thrown away.
# With CASE=move the branch's worker gets SIGTERM, and the branch arrives without /tmp.
# Breaks: docs/open-branches.md, "Its scratch files pass to the repair". The repair worked in 0.4.
# Cause (traced): agent/snapshot/snapshot.go, unpackEntry, writes every zero.
# Repeats: 2 of 2. CONTROL=1 makes the file short.
# Other cases: move
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
land 'echo first >hot'
size=30M; [ -z "${CONTROL:-}" ] || size=1M
id=$(by branch open --scratch 20M --repair 'cat hot; echo repaired >>hot') || exit 2
must inside "$id" "cat hot; echo mine >>hot; echo start >/tmp/db; truncate -s +$size /tmp/db; echo middle >>/tmp/db
	truncate -s +1M /tmp/db; md5sum /tmp/db >work"
if [ "${CASE:-}" = move ]; then
	must stop_worker_of "$id"
	inside "$id" 'md5sum -c work' || fail "the file did not arrive"
else
	land 'echo rival >>hot'
	by branch commit "$id" && by cat work || fail "the work was not repaired: $(by logs "$id")"
fi
