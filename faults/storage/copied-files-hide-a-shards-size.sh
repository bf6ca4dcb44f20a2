#!/bin/bash
# Twelve folders hold copies of one file, and a store is added that has no room for even one.
# Should happen: it is given no shard that has the file.
# The fault: it was given them, and filled its disk.
# Breaks: internal/store/doc.go: if "a shard would make its disk low", a store "is not given that shard".
# Cause: store/replica/scrub.go, walk, counted a link as its own few bytes, though a store that lacks its target must copy it whole.
# CONTROL=1 gives each file bytes of its own. Needs root, to mount a tmpfs.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
small=$BRANCHYARD_DIR/data/store-4
trap 'umount -l "$small"; clean' EXIT
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
land 'head -c 30M /dev/urandom > first'
from=first; [ -z "${CONTROL:-}" ] || from=/dev/urandom
for i in $(seq 12); do land "mkdir d$i; head -c 30M $from > d$i/file"; done
must by down; must by up; sleep 28 # the first scrub after a start is brisk, and measures every file
mkdir -p "$small"; must mount -t tmpfs -o size=30m,mode=700 none "$small"
timeout 60 "$BY" node add store >/dev/null 2>&1 &
for _ in $(seq 200); do
	[ "$(df -m --output=used "$small" | tail -1)" -lt 20 ] || fail "it is copying a file that cannot fit"
	sleep 0.1
done
must test -d "$small/store"
echo ok
