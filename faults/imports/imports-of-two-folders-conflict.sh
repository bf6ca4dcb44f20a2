#!/usr/bin/env bash
# Two repositories are imported into two folders at once, as by two mirrors. Should: neither disturbs the other.
# Does: the slower one conflicts and is planned again, so under a required check that runs again too.
# Cause: an import reads the notes of all directories, since a note's key starts with its revision.
# CONTROL=1 leaves the second import out. A reservation only fixes the order of events.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
for name in one two; do must git init $name; echo 0 >$name/a; commit $name First; must by import $name --prefix $name; echo 1 >$name/a; commit $name Second; done
hold one/a
by import one --prefix one >import.log 2>&1 &
importer=$!
await 60 someone_waits
[ -n "${CONTROL:-}" ] || must by import two --prefix two
by branch close "$HOLDER" >/dev/null 2>&1
wait $importer || exit 2
by runs >ended
! grep conflict ended || fail "an import lost to one of another folder"
