#!/usr/bin/env bash
# A dry run refreshes while it runs a program of the workspace, and a rival changes that program each time. The agent may be run again
# five times, and then the run must end and say why. CASE=auto uses --auto-apply. CONTROL=1 has the rival stop after two changes.
# Other cases: auto
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --allow-apply
land 'printf "#!/bin/sh\necho up; sleep 600\n" >server; chmod +x server'
flag=--dry-run changes=8
[ "${CASE:-}" != auto ] || flag=--auto-apply
[ -z "${CONTROL:-}" ] || changes=2
mkfifo output
# shellcheck disable=SC2016 # the sandbox expands these
by run --id mine $flag --env "CHANGES=$changes" -- sh -ec 'branchyard refresh; before=$(wc -l <server)
	if [ "$before" -lt $((CHANGES + 2)) ]; then
		./server &
		while :; do branchyard refresh >/dev/null; sleep 0.05; done
	fi
	echo done >result' >output 2>said &
agent=$! starts=0
while read -r line; do
	[ "$line" = up ] || continue
	starts=$((starts + 1))
	land 'echo "# more" >>server' </dev/null
done <output
wait $agent
code=$?
cat said
[ $starts -le 6 ] || fail "the agent was stopped $starts times"
if [ -n "${CONTROL:-}" ]; then
	[ $code = 0 ] || fail "the run did not finish"
else
	[ $code != 0 ] || fail "the run went on with a program that had changed"
	grep -q 'changed "server".*may not be run again' said || fail "the run did not say why it ended"
fi
