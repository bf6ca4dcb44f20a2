#!/bin/bash
# A parked commit waits for the holders that were there when it came. Here plain runs, with no --reserve, take turns at two hot context keys, a and b.
# One short run puts both keys. It is woken when a is let go, finds b held, and the next rival takes a meanwhile. It read nothing, so it is never
# aborted and never comes to reserve: it stays parked for as long as the rivals go on. An increment of two counters, or appends to two files, is alike.
# Breaks: A5 and docs/reservations.md ("A parked commit waits for the holders that were there when it came"), R1 (a receipt in bounded time), B6.
# Cause (read): workspace/reservation/wait.go, sleep: a Commit gets in no line (leaveLines), and its intent stops only readers, so exclusive starts pass it.
# Repeats: 3 of 3. CONTROL=1 has it put only a.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by context put a 0
must by context put b 0
rival() {
	for _ in $(seq 60); do
		[ -e going ] || return
		# shellcheck disable=SC2016
		timeout 30 "$BY" run -- sh -ec 'n=$(branchyard context get $0); sleep $1; branchyard context put $0 $((n + 1))' "$@" >/dev/null 2>&1
	done
}
touch going
for _ in 1 2 3 4; do rival a 0.7 & rival b 1.1 & done
busy() { [ "$(by context get b)" -ge 6 ]; }
await 40 busy
keys='a b'; [ -z "${CONTROL:-}" ] || keys=a
timeout 40 "$BY" run --id reset -- sh -ec "for key in $keys; do branchyard context put \$key 1000; done" & pid=$!
for _ in $(seq 35); do [ -z "$(running $pid)" ] || sleep 1; done
stuck=$(running $pid); by reservations; landed=$(by context get a)+$(by context get b)
rm going; wait
[ -z "$stuck" ] || fail "a short commit was parked for 35 s, while $landed rivals landed"
