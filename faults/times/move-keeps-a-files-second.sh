#!/usr/bin/env bash
# Python compares only a module's size and whole second with its bytecode. So a file that a refresh replaces by one of the same size
# gets a later second, and yet is not ahead of the clock. With CASE=own the agent wrote the first one, and with CASE=merged the two edits merge.
# Other cases: own merged
. "$(dirname "$0")/../lib.sh"
up
[ "${CASE:-}" != merged ] || printf '[[merge]]\npath = "*.py"\nrule = "lines"\n' | must by policy set -
land "echo __pycache__ >.gitignore; printf 'THEIRS = 10\n\n\n\nOURS = 10\n' >build.py"
show="env -u PYTHONDONTWRITEBYTECODE -u PYTHONPYCACHEPREFIX /usr/bin/python3 -S -c 'import build; print(build.THEIRS)'"
for n in 11 12 13 14 15; do
	branch=$(by branch open) || exit 2
	land "sed -i '1s/[0-9].*/9$((n % 10))/' build.py"
	edit=true
	[ -z "${CASE:-}" ] || edit="sed -i '5s/[0-9].*/$n/' build.py"
	must by branch exec "$branch" -- sh -ec "branchyard refresh; $edit; $show"
	land "sed -i '1s/[0-9].*/$n/' build.py"
	must by branch exec "$branch" -- sh -ec "branchyard refresh >/dev/null; echo \$(stat -c %.9Y build.py | tr -d .) \$(date +%s%N) \$($show) >/tmp/seen"
	read -r shown now imported < <(by branch exec "$branch" -- cat /tmp/seen) || exit 2
	[ "$imported" = $n ] || fail "build.py has $n after the refresh, and Python imported $imported"
	[ "$shown" -le "$now" ] || fail "the file is $((shown - now)) ns ahead of the clock"
	must by branch close "$branch"
done
