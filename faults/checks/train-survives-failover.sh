#!/usr/bin/env bash
# The leader is killed while runs wait for their turns, and then the worker of some. Every run lands once, on a check that saw all before it.
# Lane: quiet
# Takes: 30 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 3 --stores 1 --gateways 1 --workers 2
land 'mkdir src; echo 0 >src/0'
must by tenant set red --required-check 'echo "checking $(cat src/* | wc -l)"; sleep 1.5'
for n in 1 2 3 4 5 6; do start "run-$n" red "echo 1 >src/$n"; done
await 60 waits run-6
kill -9 "$(by status --json | jq -r '.nodes[] | select(.leader).pid')" || exit 2
await 60 waits run-6
kill -9 "$(pid_of "$(worker_of run-6)")" || exit 2
for n in 1 2 3 4 5 6; do
	[ "$(receipt "run-$n" | jq -r .outcome)" = committed ] || fail "run-$n did not land: $(receipt "run-$n")"
	grep ^checking "run-$n.log" | tail -1
done >seen
[ "$(cut -d' ' -f2 seen | sort | xargs)" = "2 3 4 5 6 7" ] || fail "the checks did not each see all that landed before: $(cat seen)"
