#!/bin/bash
# A run creates a file whose rule has a check, with content that fails the check. It lands. So does a run that deletes such a file.
# Breaks: docs/merging.md, a check "must pass before a change to the file lands".
# CONTROL=1 rewrites a file instead.
# Other cases: delete
. "$(dirname "$0")/../lib.sh"
up
land 'echo good >old.conf'
cat >policy <<'END'
[[merge]]
path = "*.conf"
rule = "lines"
check = "test -e old.conf && ! grep -q bad *.conf"
END
must by policy set policy
change='echo bad >new.conf'
[ "${CASE:-}" != delete ] || change='rm old.conf'
[ -z "${CONTROL:-}" ] || change='echo bad >old.conf'
by run --id change -- sh -c "$change"
[ "$(by receipt change --json | jq -r .reason)" = check_failed ] || fail "the change did not fail its rule's check"
echo ok
