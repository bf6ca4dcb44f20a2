#!/usr/bin/env bash
# A Go pipeline has one small run under way, and sends more large ones than its gateway has memory for.
# Those that do not fit should be `unavailable`, and the others unharmed. The stream broke instead, again and again, and failed them all.
# Breaks: L8 (the limits at a gateway).
# Cause: gateway/metered.go counted an arriving message in the pool that live runs hold, and ended the stream if it had no room.
# CONTROL=1 sends only as many as fit.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
must go build -C "$SRC" -o "$T/overfill" "$LIB/overfill.go"
up
boxed 512 gateway-1
runs=12; [ -z "${CONTROL:-}" ] || runs=3
exec 3< <(exec "$T/overfill" -runs $runs 2>errors)
read -r -t 200 _ <&3 || { cat errors; exit 2; }
must by message send go now
read -r -t 200 outcome <&3
sort errors | uniq -c
[ "$outcome" = committed ] || fail "the small run: $outcome"
[ -n "${CONTROL:-}" ] || must grep -q 'no more memory' errors
echo ok
