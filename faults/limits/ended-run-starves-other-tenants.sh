#!/usr/bin/env bash
# Memory is shared by weight, and what one tenant leaves goes to the others. A worker has 4 GiB. The tenant `red` has 30 runs of under 1 MiB that sleep, and
# makes one build of 1.5 GiB, which ends. The worker's memory and cores are then nearly all free. The tenant `blue` sends 40 shell scripts of 5 s.
# Right: they run side by side and land in about 6 s. Does: blue gets one sandbox, so a dozen land in 70 s, while 97% of the memory is free.
# By the code, that lasts about three minutes after such a build, for every other tenant, whatever its weight.
# Breaks: W12, F2, F3 and R12 (only a tenant over its share is refused), B7 and B14.
# Cause: internal/cluster/admission/memory.go, claim, expectedBytes and hasMemory (read). Each of a tenant's live runs claims the mean peak of its ended runs, even
# if it has long been measured as small. Here that is 45 GiB. The sum is not bounded by the tenant's part, and counts against everyone else.
# fitsBesideSleepers counts it too, so no extra turn helps.
# Repeats: 3 of 3. CONTROL=1 leaves out the build.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up; boxed 4096 worker-1
must by tenant set red; must by tenant set blue --weight 10
for _ in $(seq 30); do must by run --tenant red --detach -- sleep 220; done
[ -n "${CONTROL:-}" ] || must by run --tenant red -- python3 -c 'import time; held = b"x" * (1536 << 20); time.sleep(3)'
began=$SECONDS
for i in $(seq 40); do by run --no-queue --tenant blue -- sh -c "sleep 5; echo > f$i" >>blue.log 2>&1 & done
while landed=$(by ls | wc -l); [ "$landed" != 40 ] && [ $((SECONDS - began)) -lt 70 ]; do sleep 1; done
echo "$landed of 40 landed in $((SECONDS - began)) s, with $(($(cat "$BOX/memory.usage_in_bytes") >> 20)) of the worker's 4096 MiB in use"
must by tenant pause blue
for name in blue red; do by kill --tenant $name >/dev/null 2>&1; done
wait
[ "$landed" = 40 ] || fail "blue was kept out of an idle worker"
