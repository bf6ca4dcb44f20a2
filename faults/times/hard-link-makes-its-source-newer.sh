#!/usr/bin/env bash
# A hard link to an imported file makes that newer than the rest of its import, so make builds what was up to date.
# A link should leave its source's time alone. CONTROL=1 copies.
. "$(dirname "$0")/../lib.sh"
up
mkdir files; echo 1 >files/source; echo 2 >files/output; touch -d 2020-01-01 files/*
must by import files
link='ln'; [ -z "${CONTROL:-}" ] || link='cp'
must by run --dry-run -- sh -ec "$link source backup; find source -newer output"
! grep -qx source must.log || fail "the source is now newer than its output"
