#!/usr/bin/env bash
# A caller's check uses git and writes a report, and the required one only adds to a counter. The run should land, and fails.
# With CASE=twice a check that is repeated adds to a counter, which should go up by one. With CASE=empty a check needs an empty
# file and touches it, and the required one fills it. That should not land.
# Breaks: docs/agents.md, "A check runs on what would land".
# Cause (read): worker/lifecycle/checklist.go repeats a check on top of its own effects. In worker/branch/sights.go git sees counters, and a touched file is an output.
# CONTROL=1 has a required check that changes nothing.
# Other cases: twice empty
. "$(dirname "$0")/../lib.sh"
up
# shellcheck disable=SC2016 # the check expands it
case ${CASE:-} in
twice) own='cat f; branchyard counter add n 1; branchyard message send box "saw $(cat f)"' required='echo formatted >f' ;;
empty) own='test ! -s f && touch f' required='echo warning >f' ;;
*) own='git diff --check HEAD~1 && date +%s%N >report' required='branchyard counter add n 1' ;;
esac
[ -z "${CONTROL:-}" ] || required=true
must by tenant set red --allow-apply
must by run --tenant red --dry-run --id work -- touch f
must by tenant set red --required-check "$required"
if ! by apply work --tenant red --check "$own" >said 2>&1; then
	must grep check_failed said
	[ "${CASE:-}" = empty ] || fail "every check passed, and the run failed"
elif [ "${CASE:-}" = twice ]; then
	[ "$(by counter get n)" = 1 ] || fail "one commit's check was counted twice"
	[ "$(by run --tenant red -- branchyard message receive box 2>/dev/null)" = "saw formatted" ] || fail "the first pass's message landed"
else
	[ -z "$(by cat f)" ] || fail "a file landed on which the check fails"
fi
