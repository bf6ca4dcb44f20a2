#!/usr/bin/env bash
# A run from a snapshot that kept a scratch folder shows every later commit just before the snapshot's first write. So two versions of one
# size share a second, however far apart they landed. Python, with its bytecode in /cache, then imports the older. Release 0.4 passes.
# Breaks: W6, as in times/quick-rewrites-share-a-second.
# Cause (read): worker/branch/times_saved.go, loadTimes, puts the first write in the past, and filetime/view.go, Committed, moves later
#   commits into the millisecond before it.
# Repeats: 3 of 3. CONTROL=1 keeps no scratch folder.
. "$(dirname "$0")/../lib.sh"
up
keep='--keep /tmp/state'; [ -z "${CONTROL:-}" ] || keep=
snapshot=$(by run --dry-run -- sh -ec "mkdir /tmp/state; touch /tmp/state/notes work; branchyard snapshot $keep" 2>/dev/null) || exit 2
for n in 1 2 3 4 5 6; do
	land "echo 'NUMBER = $n' >build.py"
	seen=$(by run --dry-run --from "$snapshot" -- env -u PYTHONDONTWRITEBYTECODE PYTHONPYCACHEPREFIX=/cache/python \
		/usr/bin/python3 -S -c 'import build; print(build.NUMBER)' 2>/dev/null) || exit 2
	[ "$seen" = $n ] || fail "build.py has $n, and a run from the snapshot imported $seen"
	sleep 2 # so that the commits are not quick ones
done
