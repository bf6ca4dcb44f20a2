#!/bin/bash
# A set-up step unpacks an old output, or with `copy` copies one with its time. So make must build it again, and refuse a
# bad source. A check that skipped the step found the output with a new time, and passed.
# Breaks: docs/checks.md#set-up. CONTROL=1 leaves out the first run, whose result is the one that was kept.
# Other cases: copy
. "$(dirname "$0")/../lib.sh"
up
land 'echo good | tee source prebuilt; echo made/ >.gitignore; printf "made/out: source\n\tcp source made/out\n" >Makefile
	tar cf old.tar --mtime 2001-01-01 --transform s,prebuilt,made/out, prebuilt'
step='tar xf old.tar'
[ "${CASE:-}" != copy ] || step='mkdir made; cp -p prebuilt made/out'
must by tenant set t --check-setup "echo SETTING-UP; $step" --required-check 'make && ! grep bad made/out'
[ -n "${CONTROL:-}" ] || must by run --tenant t -- sh -c 'echo better >source'
by run --tenant t -- sh -c 'echo bad >source' >log 2>&1
grep -q check_failed log || fail "the bad source was not refused: $(cat log)"
[ -n "${CASE:-}${CONTROL:-}" ] || ! grep -q ^SETTING-UP log || fail "a step that only unpacks ran again"
