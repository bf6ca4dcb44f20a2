#!/usr/bin/env bash
# A dry run writes the context key k and a file called context:k. Both change, so its apply leaves both out.
# The repair must be given two names, and may land only if it has made both writes again.
#   (none)   it makes both
#   key      it looks at both, and writes only the key
#   file     it looks at both, and writes only the file
# Breaks, if it fails: docs/agents.md, a repair that "leaves a dropped write unwritten" does not land.
# Other cases: key file
. "$(dirname "$0")/../lib.sh"
up
file() { echo "echo $1 >context:k"; }
key() { echo "branchyard context put k $1"; }
land "$(file 1); $(key 1)"
must by run --dry-run --id dry -- sh -ec "$(file mine); $(key mine)"
land "$(file 2); $(key 2)"
case ${CASE:-} in '') redo="$(file mine); $(key mine)" ;; *) redo=$($CASE mine) ;; esac
by apply dry --repair "echo \"\$BRANCHYARD_STALE\" | sed 's/^/stale /'; cat context:k; branchyard context get k; $redo" >said 2>&1
status=$?
now="$(by cat context:k) $(by context get k)"
if [ -z "${CASE:-}" ]; then
	[ "$status $now" = '0 mine mine' ] || { cat said; fail "the repair gave $status, and left '$now'"; }
	[ "$(grep '^stale ' said | LC_ALL=C sort -u | xargs)" = 'stale ./context:k stale context:k' ] || { cat said; fail "the names were wrong"; }
else
	[ "$status $now" = '1 2 2' ] || { cat said; fail "half a repair gave $status, and left '$now'"; }
fi
