#!/usr/bin/env bash
# A backup that exits 0 outlasts a power loss, so its folder is synced after the rename that gives it its name.
# CONTROL=1: only the rename is looked for.
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >file'
mkdir backups
must strace -f -y -o trace -e trace=fsync,fdatasync,rename,renameat,renameat2 "$BY" backup backups/saved
must grep 'rename.*backups/saved"' trace
[ -n "${CONTROL:-}" ] || sed -n '\|rename.*backups/saved"|,$p' trace | grep -q 'sync([0-9]*<[^>]*/backups>' || fail "its folder was not synced"
