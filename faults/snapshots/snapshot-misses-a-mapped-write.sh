#!/usr/bin/env bash
# A program counts in a mapped file, and writes each number to a plain file afterwards. In a snapshot the plain one is never ahead.
# With CASE=inside the agent takes the snapshots itself.
# Breaks, if it fails: docs/snapshots.md, a snapshot is of one moment.
# Other cases: inside
. "$(dirname "$0")/../lib.sh"
up
land 'printf %012d 0 >mapped; cp mapped plain'
counter='python3 -c "
import itertools, mmap, os
pages, plain = mmap.mmap(os.open(\"mapped\", os.O_RDWR), 12), os.open(\"plain\", os.O_WRONLY)
for n in itertools.count(1):
    pages[:] = b\"%012d\" % n
    os.pwrite(plain, b\"%012d\" % n, 0)" >/dev/null 2>&1 & until grep -q 1 plain; do sleep 0.01; done'
if [ "${CASE:-}" = inside ]; then
	by run --dry-run -- sh -ec "$counter; for n in \$(seq 20); do branchyard snapshot; done" >snapshots 2>said || { cat said; fail 'the run failed'; }
else
	id=$(by branch open) || exit 2
	must by branch exec "$id" -- sh -c "$counter"
	for _ in $(seq 20); do by branch snapshot "$id" || fail 'a snapshot was refused'; done >snapshots
	must by branch close "$id"
fi
[ "$(wc -l <snapshots)" = 20 ] || fail "the snapshots are: $(cat snapshots)"
for snapshot in $(<snapshots); do
	read -r mapped plain < <(by run --dry-run --from "$snapshot" -- sh -c 'echo $(cat mapped) $(cat plain)' 2>/dev/null)
	case $((10#$mapped - 10#$plain)) in 0 | 1) ;; *) fail "the mapped file has $mapped, and the plain one $plain" ;; esac
done
