#!/usr/bin/env bash
# A run nearly fills a disk that is smaller than --cache with files in /cache. Once it has ended, the worker should free the room.
# Needs root, for a loop device. CONTROL=1 deletes the file.
. "$(dirname "$0")/../lib.sh"
trap 'by down >/dev/null 2>&1; umount -l "$T/cluster/data/worker-1" 2>/dev/null; clean' EXIT

up; must by node stop worker-1
truncate -s 300M disk; must mkfs.ext4 -q -m 0 -O ^has_journal disk; must mount -o loop,noinit_itable disk cluster/data/worker-1
must by node start worker-1
free() { df -m --output=avail cluster/data/worker-1 | tail -n 1; }
land 'echo 1 >/cache/small'
by run -- sh -ec "head -c $(($(free) - 30))M /dev/zero >/cache/large; ${CONTROL:+rm /cache/large}" >said 2>&1 || must grep scratch_limit said
for _ in $(seq 900); do [ "$(free)" -lt 100 ] || break; sleep 0.1; done
[ "$(free)" -ge 100 ] || fail "the cache keeps the disk full"
by run -- true || fail "no run can start"
