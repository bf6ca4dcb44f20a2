#!/usr/bin/env bash
# `retain` keeps "any version that is still in use". But nothing keeps the version that an import was compared with.
# So on a busy cluster an import that takes over about 15 s fails part of the way through, though no other commit touches its files.
# Breaks: O9; C9; docs/operations.md, "bound the history".
# Cause (read): gateway/import.go reads importer.seen, the client's base, for every part, while the run holds only its fork, which
# is later. gitbridge/importhistory.go, sendHistory, uses that base too.
# Repeats: 3 of 3. CONTROL=1 leaves out retain.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
land 'echo hello >README'
[ -n "${CONTROL:-}" ] || must by retain 100
tenant red
python3 "$LIB/throttle.py" "$GATEWAY" 2000000 >address & MOCK=$!
await 20 test -s address; GATEWAY=$(cat address)
mkdir data; head -c 120M /dev/urandom | split -b 1M - data/part
(end=$((SECONDS + 200)); while [ ! -e stop ] && [ $SECONDS -lt $end ]; do by context put clock $RANDOM; done >/dev/null 2>&1) & busy=$!
as_tenant import data 2>import.log; rc=$?
touch stop; wait $busy
[ $rc = 0 ] || fail "$(tail -n 2 import.log)"
