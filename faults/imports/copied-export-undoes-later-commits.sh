#!/usr/bin/env bash
# A person edits a copy of an exported folder, and imports that. Should: only the edit lands, and a second edit after it.
# A file that a commit has changed too is a conflict. With CASE=user another user imports the folder itself, and with
# CASE=retain does so once its version is gone. CONTROL=1 has the first user import the folder itself.
# With CASE=bare another user imports a copy that has lost its extended attribute.
# Other cases: user retain bare
. "$(dirname "$0")/../lib.sh"
export XDG_STATE_HOME=$T/state
up
mkdir source; echo broken >source/parser; echo draft >source/manual; echo 0 >source/notes; echo 0 >source/stays
must by import source
must by export folder
land 'echo mended >parser'
if [ -n "${CONTROL:-}" ]; then mv folder copy
elif [ -z "${CASE:-}" ]; then cp -r folder copy
elif [ "$CASE" = bare ]; then cp -r folder copy; XDG_STATE_HOME=$T/other
else mv folder copy; XDG_STATE_HOME=$T/other
fi
echo final >copy/manual
if [ "${CASE:-}" = retain ]; then
	must by retain 1
	is_gone() { land 'date +%N >tick'; ! by cat parser --at 1; }
	await 120 is_gone
	by import copy
	[ "$(by cat parser)" = mended ] || fail "the import undid a commit"
	exit
fi
for text in final later; do
	echo $text >copy/manual
	by import copy || fail "an edit was refused"
	[ "$(by cat manual) $(by cat parser)" = "$text mended" ] || fail "the import undid a commit, or left out the edit"
done
land 'echo theirs >notes'; echo ours >copy/notes
! by import copy && [ "$(by cat notes)" = theirs ] || fail "an edit overwrote a commit"
must by import source
[ "$(by cat parser)" = broken ] || fail "a folder that is older than the export was taken for a copy"
