#!/usr/bin/env bash
# A secret that an agent saves in $HOME, as a login does, should end with its run. By default it stays on the worker's disk in plain text.
# Breaks: 0.3's docs/sandbox.md (/tmp and $HOME are "scratch space in memory").
# Cause (read): internal/worker/sandbox/tempdisk/volume.go backs a volume with a plain file, which close only deletes.
# Fix: encrypt each volume with a random key that is only in memory, by dm-crypt or ext4's own encryption.
# Repeats: 4 of 4, as root. CONTROL=1 sets the tenant's --scratch so that it stays in memory.
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
up; folder=$(node_field worker-1 dir); must by node stop worker-1
must truncate -s 20G disk; must mkfs.ext4 -q -J size=16 -N 65536 disk
trap 'by down >/dev/null 2>&1; umount -l "$folder" 2>/dev/null; clean' EXIT
must mv "$folder" kept; mkdir "$folder"; must mount -o loop disk "$folder"; must cp -a kept/. "$folder"
must by node start worker-1
secret=sample-$RANDOM-$RANDOM-$RANDOM
must by tenant set default --secret "KEY=$secret" ${CONTROL:+--scratch 2GiB}
land 'echo "password $KEY" >~/.netrc; sync ~/.netrc; sleep 40'
must by down; must within 20 umount "$folder"
found=$(tar -cS disk | grep -ac "$secret")
[ "$found" = 0 ] || fail "the run and its worker have ended, and the secret is on the worker's disk in plain text"
