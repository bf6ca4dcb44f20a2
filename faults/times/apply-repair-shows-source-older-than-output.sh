#!/usr/bin/env bash
# After a repair, a changed file is newer than whatever the agent built from it. That fails for the repair of an apply. A dry run edits
# a.src and builds. A rival changes b.src. `apply --depends '*.src' --repair make` rightly calls for the repair, but shows b.src as OLDER
# than the output. make looks at it, which pays the debt, finds nothing to do, and the stale output commits. CASE=auto does the same
# with `run --auto-apply`. `run --repair make` builds again in the same situation.
# Breaks: docs/sandbox.md, "After a refresh or repair, a changed file is newer than whatever the agent built from it".
# CONTROL=1 has an ordinary repair in place of the apply's.
# Other cases: auto
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
must by tenant set default --allow-apply
land "printf 'out: a.src b.src\n\tcat a.src b.src > out\n' > Makefile; echo colour > a.src; echo first > b.src; make"
work='echo color >a.src; make'
await() { echo "for _ in \$(seq 1200); do [ ! -e /cache/$1 ] || break; sleep 0.05; done"; }
if [ -z "${CONTROL:-}${CASE:-}" ]; then
	must by run --dry-run --id work -- sh -ec "$work"
	land 'echo the rival >b.src'
	must by apply work --depends '*.src' --repair make
else
	how=(--auto-apply --depends '*.src')
	[ -z "${CONTROL:-}" ] || how=()
	by run "${how[@]}" --repair make -- sh -ec "$work; touch /cache/built; $(await landed)" >agent.log 2>&1 &
	agent=$!
	land "$(await built); echo the rival >b.src"
	land 'touch /cache/landed'
	wait $agent || { cat agent.log; exit 2; }
fi
out=$(by cat out) || exit 2
[ "$out" = $'color\nthe rival' ] || fail "the repair's make exited 0, but b.src is '$(by cat b.src)' and out ends in '${out##*$'\n'}'"
