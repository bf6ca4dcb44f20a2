#!/usr/bin/env bash
# An agent cannot take the memory that its worker needs: runs wait for room, or the worker ends runs of the tenant that is furthest over its share.
# A worker has 2 GiB and default settings. Three tenants each send 64 small shell scripts that print 8 MB, within the limit on output, and then wait.
# Right: the worker lives, and a fourth tenant's quiet run of 700 MB, which is under its share of a half, lands. Does: that run is killed (`memory_limit`) as if its
# tenant held the most, or the kernel kills the worker and every tenant's runs with it.
# Breaks: X6 and W12; docs/security.md, "take the memory that another tenant's run, or the worker, needs"; B7.
# Cause: internal/worker/lifecycle/output.go, Output.add and encode (read). Output stays in the worker's heap, is copied again to be staged, and is charged to nobody.
# Admission (cluster/admission/pool.go) lets in three sandboxes for each 32 MiB, and the guard in shortage.go comes too late for runs that have started.
# Repeats: 3 of 3. CONTROL=1 has the same runs print 80 KB.
# Lane: quiet
# Takes: 80 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up; boxed 2048 worker-1
worker=$(pid_of worker-1)
alive() { grep -qs VmRSS "/proc/$worker/status" || fail "the worker was killed for memory ($(grep 'oom_kill ' "$BOX/memory.oom_control"))"; }
for name in a b c; do must by tenant set $name; done
must by tenant set quiet --weight 3
bytes=8000000; [ -z "${CONTROL:-}" ] || bytes=80000
end=$(($(date +%s) + 50))
must by run --tenant quiet --detach --id quiet -- python3 -c 'import time; held = b"x" * 700_000_000; time.sleep(80); open("quiet", "w")'
for i in $(seq 64); do
	for name in a b c; do
		[ "$(date +%s)" -lt $((end - 5)) ] || break 2
		timeout 5 "$BY" run --tenant $name --detach -- sh -c "yes 'a line of a verbose log' | head -c $bytes; sleep \$(($end - \$(date +%s))); echo > $name$i" >/dev/null 2>&1
		alive
	done
done
outcome=$(timeout 120 "$BY" receipt --wait --json quiet | jq -r '.outcome + " " + .reason')
alive
for name in a b c; do timeout 10 "$BY" kill --tenant $name >/dev/null 2>&1; done
[ "$outcome" = "committed " ] || fail "the quiet tenant's run ended $outcome"
