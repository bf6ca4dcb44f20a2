#!/usr/bin/env bash
# Only a run whose files fill the disk is killed for space. One that has written and deleted files in /cache, and holds nothing, is killed
# when another program takes most of the disk. 100 MiB are still free, and its work is gone.
# Breaks: W13, C1 (docs/commands.md, `scratch_limit`: "its temporary files were filling its worker's disk").
# Cause (read): internal/worker/sandbox/tempdisk/written.go, boundWritten, compares all that a command has ever written with all that the disk has lost since it began.
# Fix: count only what was written since the disk last had that room.
# Repeats: 4 of 4, as root. CONTROL=1: the run has written nothing.
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
up; folder=$(node_field worker-1 dir); must by node stop worker-1
trap 'by down >/dev/null 2>&1; umount -l "$folder" 2>/dev/null; clean' EXIT
truncate -s 600M disk; must mkfs.ext4 -q -m 0 -O ^has_journal disk; must mount -o loop,noinit_itable disk "$folder"
must by node start worker-1
rounds=60; [ -z "${CONTROL:-}" ] || rounds=0
by run --id job -- sh -ec "for n in \$(seq $rounds); do head -c 10M /dev/zero >/cache/part; sync /cache/part; rm /cache/part; done
	echo built; sleep 12; echo done >result" >said 2>&1 & run=$!
must within 60 grep -q built said
must fallocate -l $(($(df -m --output=avail "$folder" | tail -n 1) - 100))M "$folder/other"
wait $run || fail "a run that holds no space was killed with 100 MiB free: $(tail -n 1 said)"
