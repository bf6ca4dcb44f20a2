#!/bin/bash
# A file whose rule has a check is created with content that fails the check: by a run, by a rename, by an import, and by a revert
# of its deletion. None may land, and a good one does. In the case "delete", a run deletes a file that the check needs.
# Breaks: docs/merging.md, a check "must pass before a change to the file lands".
# CONTROL=1 rewrites a file instead.
# Other cases: delete
. "$(dirname "$0")/../lib.sh"
up
land 'echo good >old.conf; echo bad >draft; echo bad >gone.conf'
must by run --id removal -- rm gone.conf
cat >policy <<'END'
[[merge]]
path = "*.conf"
rule = "lines"
check = "test -e old.conf && ! grep -q bad *.conf"
END
must by policy set policy
refused() {
	[ "$(by receipt "$1" --json | jq -r .reason)" = check_failed ] || fail "the $1 did not fail its rule's check"
}
change='echo bad >new.conf'
[ "${CASE:-}" != delete ] || change='rm old.conf'
[ -z "${CONTROL:-}" ] || change='echo bad >old.conf'
by run --id change -- sh -c "$change"
refused change
[ -z "${CONTROL:-}" ] || exit 0
by run --id rename -- mv draft draft.conf
refused rename
mkdir site; echo bad >site/imported.conf
by import site --id import
refused import
by revert removal --id revert
refused revert
echo good >site/imported.conf
must by import site
land 'echo good >new.conf'
echo ok
