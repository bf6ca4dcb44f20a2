#!/bin/bash
# A periodic `backup FILE` that replaces FILE while `restore FILE` runs must not change what is restored.
# The restore exits 0 with the older backup's files and the newer one's counters, a state that never existed.
# Breaks: O1 and O2, "one consistent snapshot"; promise 2, "any snapshot is a prefix of the commit order".
# CONTROL=1 saves the second backup under another name.
# In the case "overwritten", the newer backup is copied over the same file, and the restore may fail.
# Other cases: overwritten
# The restore is paused only to make its import last, as a large one does.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >n; branchyard counter add n 1'
must by backup saved.tar.zst
land 'echo 2 >n; branchyard counter add n 1'
old=$BRANCHYARD_DIR
export BRANCHYARD_DIR=$T/cluster2
up
"$BY" restore saved.tar.zst >restore.log 2>&1 & restore=$!
# Wait until the import of the files has been accepted.
for _ in $(seq 2000); do
	kill -STOP $restore
	[ -z "$(by runs --json | jq -r '.live[]?.id, .ended[]?.id')" ] || break
	kill -CONT $restore
	sleep 0.001
done
BRANCHYARD_DIR=$old must by backup "saved${CONTROL:+-2}${CASE:-}.tar.zst"
[ -z "${CASE:-}" ] || [ -n "${CONTROL:-}" ] || must cp "saved$CASE.tar.zst" saved.tar.zst
kill -CONT $restore
wait $restore || { [ -n "${CASE:-}" ] && exit 0; fail "the restore failed: $(cat restore.log)"; }
file=$(by cat n) counter=$(by counter get n)
[ "$file" = "$counter" ] || fail "$(cat restore.log), but the file says $file and the counter $counter"
echo ok
