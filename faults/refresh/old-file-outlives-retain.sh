#!/usr/bin/env bash
# An agent has a large file open, and has read none of it. A rival replaces the file, and a `submit` that loses begins a new attempt.
# `retain` then collects what it can. The agent must still get the old bytes, and must land.
# CONTROL=1 sets no `retain`.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >early'
land 'echo 2 >early'
land 'seq 900000 >large'
must by down; must by up # so that no worker has its bytes
meet() { echo "touch /cache/$1; until [ -e /cache/$1.go ]; do sleep 0.05; done"; }
by run -- sh -c "branchyard refresh; exec 3<large; $(meet opened); branchyard submit; $(meet moved); cksum <&3 >sum; branchyard refresh" >said 2>&1 &
agent=$!
await 60 by run -- test -e /cache/opened
land 'seq 2 900000 >large'
land 'touch /cache/opened.go'
await 60 by run -- test -e /cache/moved
collected() { by counter add versions 1 && by cat early --at 1 2>&1 | grep -q 'older than the history'; }
[ -n "${CONTROL:-}" ] || { must by retain 1; await 90 collected; }
land 'touch /cache/moved.go'
wait $agent || { cat said; fail "the run did not land"; }
[ "$(by cat sum)" = "$(seq 900000 | cksum)" ] || fail "the old file gave '$(by cat sum)'"
