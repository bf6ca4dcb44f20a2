#!/bin/bash
# `merge-file --write` replaces OURS with the merge. On a full disk it should fail and leave OURS as it was.
# It truncates OURS first, so our side of the merge is lost. Needs root, for a small tmpfs. CONTROL=1: the disk has room.
. "$(dirname "$0")/../lib.sh"
trap 'umount -l "$T/small" 2>/dev/null; clean' EXIT

mkdir small; must mount -t tmpfs -o size=1m small small
seq 20000 >base; { cat base; echo our work; } >ours; { seq -f 'theirs %g' 5000; cat base; } >theirs
cp ours small/ours
[ -n "${CONTROL:-}" ] || cat /dev/zero >small/rest 2>/dev/null
by merge-file --as notes.txt --write base small/ours theirs; status=$?
grep -q 'our work' small/ours || fail "merge-file exited $status, and OURS has lost our change"
echo ok
