#!/usr/bin/env bash
# An edit over 1 MiB replaces the file. Appending exactly 1 MiB, or a few bytes less, to a file under `append` aborts the run instead.
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "LOG"\nrule = "append"\n' | must by policy set -
land 'echo first > LOG'
size=1048576; [ -z "${CONTROL:-}" ] || size=1048577
by run -- sh -c "head -c $size /dev/zero >> LOG" || fail "an append of $size bytes did not land"
[ "$(by cat LOG | wc -c)" = $((size + 6)) ] || fail "the file has the wrong size"
