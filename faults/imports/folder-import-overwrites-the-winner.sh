#!/usr/bin/env bash
# A folder import that loses to another commit should not undo that commit: it should abort and name the path, as in 0.3.
# It tries again by default, replaces the winner's acknowledged edit with the folder's older text, and with --delete removes the
# winner's new file. It exits 0. A reservation only fixes the order of the race.
# Breaks: B10, and 0.3's promise that an import undoes no commit that lands meanwhile.
# Cause (read): client/importretry.go, ImportPlanned, plans again from the new head, so the winner's changes count as differences to remove.
# Repeats: 3 of 3. CONTROL=1 gives the import an id, so that it has one try.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
mkdir site; seq 10 >site/page; must by import site
sed -i 's/^1$/folder/' site/page
hold page
by import site --delete ${CONTROL:+--id once} >import.log 2>&1 &
importer=$!
await 60 someone_waits
must by branch exec "$HOLDER" -- sh -ec 'echo winner >>page; echo winner >notes'
must by branch commit "$HOLDER"
wait $importer; echo "the import exits $?"; cat import.log
lost=
by cat page | grep -qx winner || lost="its line in page"
by cat notes >/dev/null 2>&1 || lost="$lost, its file notes"
[ -z "$lost" ] || fail "the import undid the commit that it lost to: $lost"
