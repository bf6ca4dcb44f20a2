#!/usr/bin/env bash
# A caller's check takes one message and writes it to a file. The required check then changes a file that it had read, so it runs again.
# Only its last pass should count. Instead both receives land: the first message is gone from the mailbox, and nothing that landed has it.
# The other cases are of a check that is NOT repeated, so that files land on which it fails. With CASE=link it lists a folder and allows
# no symbolic link, and the required check turns a file into one. With CASE=moved it reads a file after moving it aside, and writes it anew.
# Breaks: docs/checks.md ("A check runs again if a later one changes something that it looked at", "Only its last increments and
#   messages land"); S15.
# CONTROL=1 has a required check that changes nothing.
# With CASE=shared the required check receives too, so the first cannot be repeated, and the run must fail.
# Other cases: link moved shared
. "$(dirname "$0")/../lib.sh"
up
case ${CASE:-} in
link) own="python3 -c 'import os, sys; sys.exit(any(e.is_symlink() for e in os.scandir(\"gen\")))'" required='ln -sf ../in gen/out' ;;
moved) own='mv gen/out old; tee gen/out <in | cmp - old && rm old' required='echo formatted >gen/out' ;;
shared) own='cat gen/out; branchyard message receive box >got' required='echo formatted >gen/out; test -e got2 || branchyard message receive box >got2' ;;
*) own='cat gen/out; branchyard message receive box >got' required='echo formatted >gen/out' ;;
esac
[ -z "${CONTROL:-}" ] || required=true
must by tenant set red --allow-apply
land 'mkdir gen; echo old >in; cp in gen/out'
for message in first second third; do must by message send tenant:red/box $message; done
must by run --tenant red --dry-run --id work -- sh -ec 'echo new >in; cp in gen/out'
must by tenant set red --required-check "$required"
if ! by apply work --tenant red --check "$own" >said 2>&1; then
	must grep check_failed said
	[ -n "${CASE:-}" ] || fail "every check passed, and the run failed"
elif [ "${CASE:-}" = shared ]; then
	[ "$(by cat got) $(by cat got2)" = 'first second' ] || fail "the checks kept '$(by cat got)' and '$(by cat got2)'"
elif [ -n "${CASE:-}" ]; then
	by run --dry-run -- sh -c "if $own; then echo passes; fi" 2>/dev/null | grep -qx passes || fail "files landed on which the check fails"
else
	left=$(by run --tenant red --dry-run -- branchyard message receive box 2>/dev/null)
	[ "$(by cat got) $left" = 'first second' ] || fail "the check kept '$(by cat got)' and the mailbox has '$left', so 'first' is lost"
fi
