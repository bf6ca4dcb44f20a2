#!/usr/bin/env bash
# A tenant sees the names of reserved keys only for its own runs. The tenant default also sees those that the operator's import
# waits for, even outside its read prefixes.
# Breaks: docs/tenants.md, "names of keys only for its own", and the operator's imports "are not `default`'s".
# Cause (read): internal/gateway/runs.go, ListReservations, asks for the run's tenant, and not its owner.
# Repeats: 2 of 2. CONTROL=1 asks as another tenant.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
must by tenant set red
if [ -n "${CONTROL:-}" ]; then tenant blue; else tenant default; fi
holder=$(by branch open --tenant red --reserve takeover-plan) || exit 2
must by branch exec "$holder" -- touch takeover-plan
mkdir site; echo soon >site/takeover-plan
by import site >import.log 2>&1 & importer=$!
await 60 someone_waits
as_tenant reservations --json >seen || exit 2
by branch close "$holder"; wait $importer
! grep takeover-plan seen || fail "the tenant saw what the operator's import wants"
