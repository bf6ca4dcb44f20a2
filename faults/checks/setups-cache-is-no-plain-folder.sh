#!/bin/bash
# A check that passes after its set-up step on a fresh checkout passes here. It renames a folder that the step made in /cache.
# With `link` it writes to a hard link there. With `time` it wants the step's files in order, and newer than the checkout, and with
# `bytecode` it wants Python's to be current. With `go` the step only compiles Go, and the check has an overlay, which cannot rename.
# Breaks: docs/checks.md#set-up, "The verdict is that of the step and then the check".
# CONTROL=1 makes the step a part of the check.
# Other cases: link time bytecode go
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >lock; echo a.o >.gitignore; echo module m >go.mod; echo package m >m.go'
case ${CASE:-} in
link) step=': >/cache/a; ln /cache/a /cache/b' check='echo more >>/cache/a; test -s /cache/b' ;;
time)
	step='sleep 0.1; cp lock /cache/first; sleep 0.1; : >a.o; sleep 0.1; : >/cache/last'
	check='test /cache/first -nt lock -a a.o -nt /cache/first -a /cache/last -nt a.o'
	;;
bytecode)
	step='echo a = 1 >/cache/m.py; cd /cache; python3 -I -m compileall /cache/m.py; sleep 1'
	check='cd /cache; python3 -v -c "import m" 2>&1 | grep "matches /cache/m.py"'
	;;
go) step='go build ./...' check="python3 -c 'import os; os.rename(\"/cache/go-build\", \"/cache/former\")'" ;;
*) step='mkdir /cache/new' check="python3 -c 'import os; os.rename(\"/cache/new\", \"/cache/current\")'" ;;
esac
if [ -n "${CONTROL:-}" ]; then
	must by tenant set t --required-check "$step; $check"
else
	[ "${CASE:-}" = go ] || step="echo SETTING-UP; $step"
	must by tenant set t --check-setup "$step" --required-check "$check"
fi
for n in 1 2; do
	sleep 0.3 # a checkout's times begin a little before it does
	by run --id "good-$n" --tenant t -- sh -c "echo $n >notes" || fail "good change $n was refused"
done
[ -n "${CONTROL:-}" ] || ! by logs good-2 2>&1 | grep -q SETTING-UP || fail "the step ran again"
