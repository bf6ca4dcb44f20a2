#!/usr/bin/env bash
# A folder import that loses a race and lands after the winner must name each path that it replaces. It names only those in the
# receipt of the try that lost. The winner's other edits are overwritten, and under --delete its new file is removed, with no word.
# A reservation only fixes the order of the race.
# Breaks: R16, "naming each replaced path"; G10; C10.
# Cause (read): cli/import.go, warnOfReplacing, prints Receipt.Conflicts, which is cut short, and never has a file that the first
# try did not know of. client/importretry.go, ImportPlanned, then plans from a newer head without comparing the two bases.
# gateway/importpart.go, holdFiles, names just one path. Commits that land while the retry waits for its holds are not named either.
# Repeats: 3 of 3. CONTROL=1: the winner changes only the one file that the import changes.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
mkdir site; for name in index page{1..150}; do echo old >site/$name; done; must by import site
echo folder >site/index
hold index
by import site --delete >import.log 2>&1 &
importer=$!
await 60 someone_waits
changed=(index); [ -n "${CONTROL:-}" ] || changed+=(brand-new page{1..150})
must by branch exec "$HOLDER" -- sh -ec 'for name; do echo winner >>$name; done' - "${changed[@]}"
must by branch commit "$HOLDER"
wait $importer; echo "the import exits $?, and names $(grep -c 'changed during' import.log) paths"; tail -n 2 import.log
must by export out
silent=()
for name in "${changed[@]}"; do grep -qsx winner out/$name || grep -qw -- $name import.log || silent+=("$name"); done
[ ${#silent[@]} = 0 ] || fail "the winner's changes to ${#silent[@]} files are gone, and the import named none of them: ${silent[*]:0:3} ..."
