#!/bin/bash
# Rivals take turns, oldest first, and a long or wide run does not starve behind short ones. Here short runs each --reserve and change one of 800 files.
# One plain run rewrites all 800. It loses once, and then waits to start its next attempt for as long as any two of the short runs overlap, since every
# later one passes it. It is never aborted again, so it never comes to the sixth attempt that would land it.
# Breaks: B6, A4 and docs/reservations.md ("Rivals for a file take turns, oldest first"), R1.
# Cause (read): workspace/reservation/wait.go, sleep: a waiter gets in line only at the one key that it found held, and its intents stop no writer.
#   So it must be passed once at each of its keys, however many those are.
# Repeats: 3 of 3. CONTROL=1 has the short runs reserve nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; cd src; seq 800 | xargs touch'
short() {
	local how=(--reserve "src/$1"); [ -z "${CONTROL:-}" ] || how=()
	must by run --detach --id "short$1" "${how[@]}" -- sh -ec "sleep 2; echo short >> src/$1"
}
short 800
# shellcheck disable=SC2016
must by run --detach --id wide -- sh -ec 'for f in src/*; do echo wide >> $f; done'
for n in $(seq 80); do
	short "$n"
	by cat src/799 | grep -q wide && { echo "it landed before short run $n"; exit 0; }
	sleep 0.5
done
by reservations
fail "the wide run still waits, and nearly 80 younger rivals for its files have passed it"
