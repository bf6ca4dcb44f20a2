#!/bin/bash
# A parked commit waits for the holders that were there when it came, and later readers queue behind it. Here runs of 3 s each reserve a file of
# their own, and all read `config`. Each new one gets its hold on `config` past the parked commit, so a one-line change to it never lands while they go on.
# Breaks: A5 and docs/reservations.md ("Readers and writers alternate, so that neither starves"), R1 (a receipt in bounded time), B6.
# Cause (read): workspace/reservation/wait.go, Acquire: only a request to Start joins a batch. An Extend for a shared key looks at no intent, unless it holds
#   by age, and readerInTheWay has the commit wait for every firm reader, however late it came. A fifth attempt that reads a new path should do the same.
# Repeats: 3 of 3. CONTROL=1 has the readers reserve nothing after the first.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > config'
must by tenant set red
has_read() { by logs "$1" 2>&1 | grep -qx read; }
reader() {
	local id=reader$1; shift
	must by run --tenant red --detach --id "$id" "$@" -- sh -ec "cat config; echo read; sleep 3; echo done > $id"
}
reader 0 --reserve reader0
await 40 has_read reader0
must by run --detach --id writer -- sh -c 'echo 2 > config'
for n in $(seq 40); do
	if [ -n "${CONTROL:-}" ]; then reader "$n"; else reader "$n" --reserve "reader$n"; fi
	[ "$(by cat config)" = 2 ] && { echo "it landed before reader $n"; exit 0; }
	sleep 1
done
by reservations
fail "the commit is still parked, and $(by ls | grep -c reader) readers have come and gone"
