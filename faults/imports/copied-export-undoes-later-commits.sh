#!/usr/bin/env bash
# A person edits a copy of an exported folder, and imports that. Should: it is refused, names the file that a commit has
# changed, and lands nothing. With CASE=user another user imports the folder itself, and with CASE=retain does so once its
# version is gone. With CASE=bare another user imports a copy that has lost its extended attribute.
# CONTROL=1 has the first user import the folder itself: only the edit lands, and a second edit after it.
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
fi
if [ -z "${CONTROL:-}" ]; then
	! by import copy 2>said || fail "a folder with no record was imported"
	grep -q 'lost parser' said && grep -q -- --overwrite said || fail "the refusal does not name the file and the flag: $(cat said)"
	[ "$(by cat manual) $(by cat parser)" = "draft mended" ] || fail "a refused import changed a file"
	must by import copy --overwrite
	land 'echo mended >parser'
fi
for text in final later; do
	echo $text >copy/manual
	by import copy || fail "an edit was refused"
	[ "$(by cat manual) $(by cat parser)" = "$text mended" ] || fail "the import undid a commit, or left out the edit"
done
land 'echo theirs >notes'; echo ours >copy/notes
! by import copy && [ "$(by cat notes)" = theirs ] || fail "an edit overwrote a commit"
XDG_STATE_HOME=$T/state must by import source
[ "$(by cat parser)" = mended ] || fail "importing a plain folder again undid a commit"
