#!/usr/bin/env bash
# An import outlives its gateway's loss. One that needs 30 s, over a link that breaks every 23 s, sends every file again each time.
# It neither lands nor gives up.
# Breaks: R1 (a receipt in bounded time), R3.
# Cause (read): each try starts from nothing. client/retry.go, do, line 110, renews the patience after any try of over 20 s.
# Fix: keep an earlier try's staged bodies for the next, and skip those by hash as the workspace's are skipped. Or give up once tries stop getting further.
# Repeats: 3 of 3. CONTROL=1 breaks the link once.
# Takes: 120 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
up; mkdir p; for n in $(seq 300); do head -c 100000 /dev/urandom >p/$n; done
drops="23 46 69 92 115"; [ -z "${CONTROL:-}" ] || drops=23
python3 "$LIB/shortlink.py" "$(node_field gateway-1 http_address)" 1000000 $drops >./link 2>carried & MOCK=$!
must within 20 test -s link
BRANCHYARD_ADDR=$(cat link) BRANCHYARD_TOKEN=$(cat cluster/admin.token) timeout 130 "$BY" import p; status=$?
cat carried
[ $status != 124 ] || fail "an import of 30 s has neither landed nor failed after 130 s"
