#!/usr/bin/env bash
# A check that is made ahead must see files in the order of time in which they land, or make takes a stale output for a fresh one.
# The first run writes two files, and the second then edits their source. Its check must find that source the newest of the three.
# Breaks: docs/checks.md#the-train.
# Lane: quiet
# Takes: 15 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
up
land 'echo good >source; echo good >z-output; echo good >a-output; echo >other'
must by tenant set red --required-check 'echo checking; cat source ./*-output other >/dev/null; echo order $(ls -tr source ./*-output); sleep 3'
start first red 'echo 1 >other'
landed_at_once first
start outputs red 'echo better >z-output; sleep 0.1; echo better >a-output'
await 60 is_checking outputs
start source red 'echo bad >source'
landed_at_once outputs source
grep -qx 'order ./z-output ./a-output source' source.log || fail "the check saw another order: $(cat source.log)"
