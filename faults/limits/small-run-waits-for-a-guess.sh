#!/usr/bin/env bash
# Only runs that do not fit a worker's memory wait. A worker has 2 GiB. Red has run an agent of 1.2 GB, and blue now keeps one of 450 MB asleep.
# Right: red's next run, which is `true`, lands. Does: it waits for five minutes.
# In the case "new", the worker has 1 GiB, two tenants keep 300 MB each, and red has run nothing. Its run waits until one of theirs ends.
# Cause: internal/cluster/admission/memory.go, firstMayOverdraw. A tenant's only run is taken to be like its last, or else to need 256 MiB,
# and waits if that is more than its part.
# CONTROL=1: the others' runs are small.
# Other cases: new
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
agent='import sys, time; held = b"x" * (int(sys.argv[1]) * 1000_000); print("holding", flush=True); time.sleep(int(sys.argv[2]))'
hold() {
	local megabytes=$2; [ -z "${CONTROL:-}" ] || megabytes=1
	must by tenant set "$1"
	"$BY" run --tenant "$1" -- python3 -c "$agent" "$megabytes" 500 >"$1.log" 2>&1 &
	until grep -qs holding "$1.log"; do must test -n "$(running $!)"; sleep 0.2; done
}
up; must by tenant set red
if [ "${CASE:-}" = new ]; then
	boxed 1024 worker-1
	hold blue 300; hold green 300
else
	boxed 2048 worker-1
	must by run --tenant red -- python3 -c "$agent" 1200 2
	hold blue 450
fi
timeout 90 "$BY" run --tenant red -- true || fail "a run that needs no memory did not land in 90 s"
echo ok
