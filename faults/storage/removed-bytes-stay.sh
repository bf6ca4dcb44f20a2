#!/usr/bin/env bash
# Under retain, what only collected history had leaves the stores' disks. The line that a small rewrite removed stays in the file's base.
# CONTROL=1: the file is deleted in one commit, and created in another.
. "$(dirname "$0")/../lib.sh"
up
land '(seq 1000; echo the-removed-secret) >file; head -c 40000000 /dev/urandom >filler'
[ -z "${CONTROL:-}" ] || land 'rm file'
land 'cat file >/dev/null 2>&1 || true; seq 1000 >file; rm filler'
must by retain 1
for n in 1 2 3; do land "echo $n >other"; done
stored() { grep -rqa the-removed-secret "$BRANCHYARD_DIR/data/store-1/store/bodies"; }
stored || { echo "SETUP FAILED: the line was never stored"; exit 2; }
for _ in $(seq 75); do stored || exit 0; sleep 1; done
fail "the removed line is still on the store's disk"
