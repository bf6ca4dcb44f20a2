#!/bin/bash
# After a power cut, a tool in /cache is whole or gone. The cut comes when the disk has the files' names, but not their content.
# By default a trim has just copied the tool. With `written`, a run has just installed it. With `restarted`, that follows an orderly restart.
# The cache must stay, whole, if the worker had stopped before the cut (`stopped`), or was only killed (`killed`).
# Breaks: docs/sandbox.md#the-build-cache. CONTROL=1 syncs the disk before the cut.
# Other cases: written restarted stopped killed
. "$(dirname "$0")/../lib.sh"
. "$LIB/powercut.sh"
up; own_disk
must by tenant set red --cache 20MiB
run() { by run --tenant red -- sh -ec "$1"; }
trimmed() { [ -z "$(find "$disk" -name large 2>/dev/null)" ]; }

if [ "${CASE:-}" = restarted ]; then
	must run 'echo old >/cache/old'
	must by node stop worker-1; must by node start worker-1
fi
must run 'mkdir /cache/tool; seq 100000 >/cache/tool/rules'
worker=$(pid_of worker-1)
case ${CASE:-trim} in
trim)
	sync -f "$disk"
	must run 'sleep 0.3; cat /cache/tool/rules >/dev/null; head -c 30M /dev/zero >/cache/large'
	await 60 trimmed
	must run 'test -e /cache/tool/rules' ;;
stopped) must by node stop worker-1 ;;
esac

if [ "${CASE:-}" = killed ]; then
	must kill -9 "$worker"
	await 60 test ! -e "/proc/$worker/fd/0"
elif [ "${CASE:-}" = stopped ]; then
	cut_power
else
	cut_power "$worker"
fi
await 60 by node start worker-1

run '[ ! -e /cache/tool ] || seq 100000 | cmp - /cache/tool/rules' || fail "the tool has its names, and not its content"
case ${CASE:-} in stopped | killed) run 'test -e /cache/tool' || fail "the cache is gone, though the disk lost nothing of it" ;; esac
echo ok
