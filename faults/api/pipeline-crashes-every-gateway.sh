#!/bin/bash
# A run whose id belongs to another tenant is refused (409, ErrInvalid). Instead, if it comes through a Go Pipeline that was
# opened before any change of the configuration (a tenant set, a node that came or went), the gateway panics. The client then
# sends it to the next gateway, which panics too. So a tenant's mere token and an id such as "nightly" take every gateway down.
# Breaks: C3, "another tenant's gives 409"; C5; D3.
# Cause (traced, in the gateway's log): runStream.receive in internal/gateway/runmany.go replaces the caller with
# g.identify(who.token, nil), whose position is nil. joinTaken, queueTaken and findAnywhere reach placeOf (durable.go:249), which
# reads who.position.Head, on a goroutine that net/http does not guard. refuseUnlessQueued (doubt.go) reaches placeOf too.
# Without a change of configuration the position is that of the stream's start, however old.
# Repeats: 3 of 3. CONTROL=1 leaves out the change of configuration.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/pipelines.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
must by tenant set red
must by tenant set blue
must by run --tenant blue --id nightly -- true
start_pipeline "$(by tenant token red)"
send first
send second
[ "$answer" = committed ] || exit 2
[ -n "${CONTROL:-}" ] || must by tenant set blue --weight 2
sleep 2
send nightly
grep -rh -m1 -A9 '^panic:' "$BRANCHYARD_DIR" --include '*.log' | head -10
by ls >/dev/null || fail "no gateway is left"
! grep -rq '^panic:' "$BRANCHYARD_DIR" --include '*.log' || fail "a gateway panicked"
[[ $answer = invalid* ]] || fail "the other tenant's id gave: $answer"
