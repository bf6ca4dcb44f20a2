#!/bin/bash
# A check that passes after its set-up step on a fresh checkout must pass here. But it cannot rename a folder that the step
# made in /cache. With `link`, a write splits the step's hard link there. With `time`, a kept file is older than the checkout.
# Breaks: docs/checks.md#set-up, "The verdict is that of the step and then the check".
# Cause: openCache in sandbox/confine/overlay.go, read. An unprivileged overlay has no redirect_dir or index, and shows the lower times.
# Repeats: 10 of 10. CONTROL=1 makes the step a part of the check.
# Other cases: link time
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >lock'
case ${CASE:-} in
link) step=': >/cache/a; ln /cache/a /cache/b' check='echo more >>/cache/a; test -s /cache/b' ;;
time) step='sleep 0.1; cp lock /cache/installed' check='test /cache/installed -nt lock' ;;
*) step='mkdir /cache/new' check="python3 -c 'import os; os.rename(\"/cache/new\", \"/cache/current\")'" ;;
esac
if [ -n "${CONTROL:-}" ]; then
	must by tenant set t --required-check "$step; $check"
else
	must by tenant set t --check-setup "$step" --required-check "$check"
fi
for n in 1 2; do
	sleep 0.3 # a checkout's times begin a little before it does
	by run --tenant t -- sh -c "echo $n >notes" || fail "good change $n was refused"
done
