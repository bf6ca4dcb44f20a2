#!/usr/bin/env bash
# A run that hangs meets its time limit before it would reserve. One that reads 120 files and hangs is stopped early by another tenant's commits, comes to
# reserve all that it read, and hangs again. That tenant's next commit then waits for the whole time limit, and the holder does not yield.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
up; must by tenant set hung; must by tenant set quiet
land 'mkdir d e; for i in $(seq 120); do echo 0 > d/$i; echo 0 > e/$i; done'
folder=d; [ -z "${CONTROL:-}" ] || folder=e
must by run --detach --tenant hung --id hung --timeout 5m -- sh -c "cat $folder/* >/dev/null; sleep 1000"
for i in $(seq 8); do
	sleep 3
	lands_if_short 30 --tenant quiet -- sh -c "echo 1 > d/$i" || { by reservations; fail "commit $i waited for over 30 s behind a run that hangs, and that never asked to reserve"; }
done
