#!/usr/bin/env bash
# A file that tar packs and unpacks again must be older than a later edit. But while the branch's files are ahead of the clock, it is moved ahead
# a second time. `make` then says that the output is up to date, and the run commits it stale. Release 0.4 passes this script.
# Breaks: W5 ("own writes newest"), W6 ("`make` builds correctly").
# Cause (read): internal/worker/branch/times.go `setDate` knew a time that it had shown only to the nanosecond, and tar keeps whole seconds.
# Repeats: 3 of 3. CONTROL=1 leaves out the quick rewrites of another file, which put the branch ahead of the clock.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: src\n\tcat src > out\n' >Makefile; echo first >src; echo 0 >hot"
[ -n "${CONTROL:-}" ] || for n in 1 2 3 4 5 6 7 8; do land "echo $n >hot"; done
land 'cat hot; make; tar cf /tmp/built.tar out; rm out; tar xf /tmp/built.tar; echo the second >src; make'
[ "$(by cat out)" = "$(by cat src)" ] || fail "make exited 0 and the run committed, but src is '$(by cat src)' and out is '$(by cat out)'"
