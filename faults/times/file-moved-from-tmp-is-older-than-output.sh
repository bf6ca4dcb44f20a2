#!/usr/bin/env bash
# After a few quick rewrites at the same size, a build's output is some seconds ahead of the clock. A run then generates the source in /tmp and
# moves it into place. It keeps the clock's time, so it is older than the output: make does nothing, and the run commits a stale output.
# Breaks: W5 ("own writes newest", "A write is later than the file that it replaces"), W6 ("`make` builds correctly").
# Cause (read): internal/worker/sandbox/mount/attributes.go, SetAttr, takes the explicit time that mv copies, while scratch files do not follow the
#   branch's lead. `cp -p` and `install -p` do the same. It would outlast a fix to a plain `touch`.
# Repeats: 4 of 4. CONTROL=1 copies the file in with cp.
. "$(dirname "$0")/../lib.sh"
up
mkdir p; printf 'out: version.h\n\tcp version.h out\n' >p/Makefile; echo 10 >p/version.h
must by import p
for i in $(seq 11 40); do land "echo $i > version.h; make"; done
put='mv'
[ -z "${CONTROL:-}" ] || put='cp'
land "echo release > /tmp/new; $put /tmp/new version.h; make"
[ "$(by cat out)" = release ] || fail "the run called make, and committed version.h = $(by cat version.h) with out = $(by cat out)"
echo ok
