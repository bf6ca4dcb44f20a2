#!/usr/bin/env bash
# After a repair, a changed file is newer than whatever the agent built from it. That fails for a file whose change an apply leaves out.
# A dry run edits a.src, builds, and adds a comment to b.src. A rival changes b.src. The apply's repair builds and adds the comment again,
# but the rival's b.src is OLDER than the output. make finds nothing to do, and the stale output commits.
# Breaks: docs/sandbox.md, "After a refresh or repair, a changed file is newer than whatever the agent built from it".
# Cause (read): worker/branch/times_arrival.go, timeMisfits, passes over such a file, since it may be an output.
# CONTROL=1 puts the comment in another file.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
must by tenant set default --allow-apply
land "printf 'out: a.src b.src\n\tgrep -hv ^// a.src b.src > out\n' > Makefile; echo colour > a.src; echo first > b.src; make"
noted=b.src
[ -z "${CONTROL:-}" ] || noted=NOTES
finish="make; echo // checked >>$noted"
must by run --dry-run --id work -- sh -ec "echo color >a.src; $finish"
land 'echo the rival >b.src'
must by apply work --depends '*.src' --repair "$finish"
out=$(by cat out) || exit 2
[ "$out" = $'color\nthe rival' ] || fail "the repair's make exited 0, but b.src begins with '$(by cat b.src | head -1)' and out ends in '${out##*$'\n'}'"
