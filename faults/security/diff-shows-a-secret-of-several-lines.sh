#!/bin/bash
# The runtime's own diffs must not print a secret. One of several lines, such as a PEM key, is shown whole by `branch commit`,
# and by `refresh` or `submit`, whose output is stored as the run's log. A secret of one line is masked there.
# Breaks: S17; docs/agents.md, "Secrets are replaced by *** in output and receipts". No agent has encoded it.
# CONTROL=1 has the key on one line.
. "$(dirname "$0")/../lib.sh"
up
key=$'-----BEGIN KEY-----\nMC4CAQAwBQYDK2VwBCIEINotARealKey\n-----END KEY-----'
[ -z "${CONTROL:-}" ] || key=${key//$'\n'/ }
must by tenant set red --secret "KEY=$key"
land 'echo none >settings'
id=$(by branch open --tenant red) || exit 2
must by branch exec "$id" -- sh -c 'cat settings; printenv KEY >settings'
land 'echo rival >settings'
by branch commit "$id" >shown 2>&1
[ $? = 6 ] || { cat shown; exit 2; }
! grep -a NotARealKey shown || fail "the conflict shows the secret of a write that never landed"
echo ok
