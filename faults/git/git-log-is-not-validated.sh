#!/usr/bin/env bash
# What an agent learns from `git log` is a read. A run commits a copy of a file that it read so, after a rival changed that file,
# and its receipt names no exception. CONTROL=1 reads the file with cat.
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
up
land 'echo 1 > n'
look='git log -1 -p -- n | tail -n 1 | tr -d +'; [ -z "${CONTROL:-}" ] || look='cat n'
by run -- sh -c "v=\$($look); $(gate); echo \$v > copy" >slow.log 2>&1 &
await 60 at_gate
land 'echo 2 > n'
open_gate
wait $! || { cat slow.log; exit 2; }
[ "$(by cat copy)" = 2 ] || fail "the last commit copied n, which was 2 by then, and the copy is $(by cat copy)"
