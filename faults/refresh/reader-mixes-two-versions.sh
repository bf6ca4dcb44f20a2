#!/usr/bin/env bash
# An agent works through a list with `while read`, and refreshes after each item. A rival takes the first line off the list.
# What lands must be the work for the old list or for the new one, and not for new bytes at the old offset.
# With CASE=again it reads a number through a descriptor that it opened before the refresh, and adds one. The rival's increment must not be lost.
# CONTROL=1 reads a copy of the list in /tmp.
# Other cases: again
. "$(dirname "$0")/../lib.sh"
up
land 'printf "%s\n" the-first-item beta gamma delta epsilon >list; echo 5 >number'
await() { echo "for _ in \$(seq 1200); do [ ! -e /cache/$1 ] || break; sleep 0.05; done"; }
meet="[ -e /cache/go ] || { touch /cache/ready; $(await go); }"
list=list; [ -z "${CONTROL:-}" ] || list=/tmp/list
work="cp list /tmp; while read -r item; do echo \$item >>worked; $meet; [ \$item != the-first-item ] || branchyard refresh </dev/null; done <$list"
rival='sed -i 1d list'
[ "${CASE:-}" != again ] || work="exec 3<number; $meet; branchyard refresh; read -r n <&3; echo \$((n + 1)) >number" rival='echo 6 >number'
by run -- sh -ec "branchyard refresh; $work" >said 2>&1 &
agent=$!
land "$(await ready); $rival"
land 'touch /cache/go'
wait $agent || { cat said; fail "the run did not land"; }
if [ "${CASE:-}" = again ]; then
	[ "$(by cat number)" = 7 ] || fail "two increments of 5 gave $(by cat number)"
	exit 0
fi
case $(by cat worked | xargs) in
'the-first-item beta gamma delta epsilon' | 'beta gamma delta epsilon') ;;
*) fail "the run committed the work for a list that never was: $(by cat worked | xargs)" ;;
esac
