#!/bin/bash
# Under a required check, an open branch with 240 MiB in /tmp takes over 10 s to commit, and may lose to others all that time.
# In 0.4 it took 0.1 s. Its archive is slowed down like a flood of output, by 2 ms for each 64 KiB, so no try can be quicker than 7.6 s.
# Breaks: nothing that is written down. It is a regression.
# Cause (traced): internal/worker/sandbox/output.go, drain, also rests for the worker's own commands.
# Repeats: 2 of 2. CONTROL=1 leaves /tmp empty.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --required-check true
for try in 1 2 3 4 5; do # a busy machine can only add time
	id=$(by branch open) || exit 2
	must by branch exec "$id" -- touch "work-$try"
	[ -n "${CONTROL:-}" ] || must by branch exec "$id" -- truncate -s 240M /tmp/build
	start=$(date +%s%3N)
	must by branch commit "$id"
	took=$(($(date +%s%3N) - start))
	echo "$took ms"
	[ $took -ge 7400 ] || exit 0
done
fail "each commit waited for its scratch"
