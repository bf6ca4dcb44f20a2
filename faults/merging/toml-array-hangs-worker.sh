#!/bin/bash
# Hang; a time limit and a kill end a run, and promise 4 (its CPU is the tenant's).
# Under `keys`, an agent with --timeout 2s writes a 4 MB array, one element to a line, into pyproject.toml, and exits.
# Should: the run ends within seconds, and at the latest its work stops when it is killed.
# Does: the worker computes for minutes (the time grows with the square), past the time limit and after the kill.
# CONTROL=1 puts the array on one line.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
printf '[project]\nname = "x"\nversion = "0.1.0"\n' | put pyproject.toml
suggested
worker=$(by status --json | jq '.nodes[] | select(.role == "worker") | .pid')
cpu() { awk '{ print $14 + $15 }' /proc/$worker/stat; }
end='\n'; [ -z "${CONTROL:-}" ] || end=
must by run --detach --id big --timeout 2s -- python3 -c "old = open('pyproject.toml').read(); open('pyproject.toml', 'w').write(old + '[tool.words]\nknown = [\n' + '  \"aaaaaaaaaaaaaaaaaaaaaaaaa\",$end' * 140000 + ']\n')"
for _ in $(seq 15); do sleep 1; by --json receipt big 2>/dev/null | jq -e '.outcome | test("committed|aborted|killed")' >/dev/null 2>&1 && break; done
by runs
start=$SECONDS; timeout 25 "$BY" kill big; echo "kill exited $? after $((SECONDS - start)) s"
before=$(cpu); sleep 5; used=$(($(cpu) - before))
echo "the worker used $used ticks of CPU in the 5 s after that"
kill -9 $worker
[ $used -lt 100 ] || fail "the worker is still computing for a run that is past its time limit and was killed"
