#!/usr/bin/env bash
# The agent is a bash script in the workspace. It makes half of a change, refreshes, and makes the other half. A rival deletes a comment
# from the script. Bash must not go on at its old offset in the new bytes, where it would exit 0 and commit half of the work.
# CASE=submit moves the branch with a `submit` that loses, and CASE=removed has the rival delete the script's folder.
# CASE=plain runs a script that is not executable. With CASE=binary a program of an open branch is running, and must survive.
# CONTROL=1 has the rival change another file that the agent read.
# Other cases: submit removed plain binary
. "$(dirname "$0")/../lib.sh"
up
mkdir -p work/bin
move='branchyard refresh' start=bin/agent.sh rival='sed -i 2d bin/agent.sh'
case ${CASE:-} in
submit) move='branchyard submit || true' ;;
removed) start='[ -e bin/agent.sh ] || exec ./moved.sh; bin/agent.sh' rival='mv bin/agent.sh moved.sh; rmdir bin' ;;
plain) start='bash bin/agent.sh' ;;
binary) rival='cp /bin/sh new; mv new server' ;;
esac
cat >work/bin/agent.sh <<END
#!/bin/bash
# A long comment that a rival will tidy away, since it says nothing, and what it does say has been out of date for years.
set -e
branchyard refresh; cat notes
echo renamed >definition
if [ ! -e /cache/go ]; then touch /cache/ready; until [ -e /cache/go ]; do sleep 0.05; done; $move; fi
echo renamed >caller
END
[ "${CASE:-}" = plain ] || chmod +x work/bin/agent.sh
echo one >work/notes; cp "$(command -v bash)" work/server
must by import work
[ -z "${CONTROL:-}" ] || rival='echo two >notes'
# shellcheck disable=SC2016 # the sandbox expands these
if [ "${CASE:-}" = binary ]; then
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- sh -ec 'cat notes
		./server -c "touch /tmp/up; until [ -e /tmp/ask ]; do sleep 0.05; done; touch /tmp/answer" >/dev/null 2>&1 &
		until [ -e /tmp/up ]; do sleep 0.05; done'
	land "$rival"
	must by branch refresh "$branch"
	by branch exec "$branch" -- sh -c 'touch /tmp/ask; for _ in $(seq 200); do [ ! -e /tmp/answer ] || exit 0; sleep 0.05; done; exit 1' ||
		fail "the program that was running died in the refresh"
	exit 0
fi
by run -- sh -c "$start" >said 2>&1 &
agent=$!
land "for _ in \$(seq 1200); do [ ! -e /cache/ready ] || break; sleep 0.05; done; $rival"
land 'touch /cache/go'
wait $agent || { cat said; fail "the script failed"; }
[ "$(by cat definition) $(by cat caller 2>/dev/null)" = 'renamed renamed' ] || fail "the run committed half of its work: $(by ls | xargs)"
[ -z "${CONTROL:-}" ] || ! grep 'again from the start' said || fail "the agent was run again for nothing"
