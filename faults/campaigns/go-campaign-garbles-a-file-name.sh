#!/bin/bash
# A Go command may hold any bytes, and Client.Run passes them on. Campaign.Start must do so too, or refuse the line. Instead it replaces
# each byte that is not UTF-8 with U+FFFD, so the run commits to another file, and the campaign succeeds.
# Breaks: U2, U5 ("Go and Python match"). Near J29, but the gateway never sees these bytes, so a fix there does not cover it.
# Cause (read): Campaign.Start in client/campaigns.go uses encoding/json, for Command, Env, Message and ID.
# Repeats: 3 of 3. CONTROL=1 uses a UTF-8 name.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
up
must go build -C "$SRC" -o "$T/campaign" "$LIB/campaign.go"
name=$'caf\xe9'
[ -z "${CONTROL:-}" ] || name=$'caf\xc3\xa9'
./campaign touch "$name" || { [ -z "${CONTROL:-}" ] && exit 0; exit 2; }
by cat "$name" || fail "the campaign succeeded, and made $(by ls)"
