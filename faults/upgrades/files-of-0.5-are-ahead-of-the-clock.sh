#!/usr/bin/env bash
# Release 0.5 stored quick rewrites up to a minute ahead of the clock, in commits and in snapshots. This one shows none there, and keeps their order.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
new=$BY BY=${BY_05:?}
up
land "printf 'out: src\n\tcat src >out\n' >Makefile"
for n in $(seq 10 55); do land "echo $n >src; make"; done
land 'echo later >src'
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'stat out; make; echo saved >src'
snapshot=$(by branch snapshot "$branch") || exit 2
must by branch close "$branch"; must by down
BY=$new; must by up
# shellcheck disable=SC2016
judge='for f in src out .; do [ "$(stat -c %.9Y $f | tr -d .)" -le "$(date +%s%N)" ] || { echo "$f is ahead of the clock"; exit 1; }; done'
build="$judge; make; $judge; cmp src out"
by run --dry-run -- sh -ec "$build" >run.log 2>&1 || fail "$(cat run.log)"
by run --from "$snapshot" -- sh -ec "$build" >run.log 2>&1 || fail "from the snapshot: $(cat run.log)"
for n in 1 2 3; do by run -- sh -ec "echo $n >src; $build" >run.log 2>&1 || fail "$(cat run.log)"; done
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
