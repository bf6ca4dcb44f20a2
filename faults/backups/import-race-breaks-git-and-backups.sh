#!/usr/bin/env bash
# `import --no-history` of the current revision, which is how a leaked secret is taken out, runs while a new revision is being imported.
# One should lose and try again. Both commit: the second lists a pack that the first has deleted. From then on git fails in every
# run and every backup fails, and an ordinary later import does not mend it. A reservation only fixes the order of the race.
# Breaks: B10; G11; O1; G1.
# Cause (read): gitbridge/importhistory.go, attachHistory, reads the manifest but depends on it only if the import has no other
# context reads, since "it conflicts with other imports already". But an import of a revision that the workspace has writes no note
# (import.go, header), and neither does sendHistory, whose larger history is overwritten in the same way.
# Repeats: 3 of 3. CONTROL=1 removes the history before the second import begins.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
must git init repo; mkdir repo/lib; echo one >repo/lib/a; echo one >repo/code; commit repo one; must by import repo
echo two >>repo/code; commit repo two
[ -z "${CONTROL:-}" ] || must by import repo --rev HEAD^ --no-history
hold code
by import repo >import.log 2>&1 &
importer=$!
await 60 someone_waits
[ -n "${CONTROL:-}" ] || must by import repo --rev HEAD^ --no-history
by branch close "$HOLDER" >/dev/null 2>&1
wait $importer; echo "the import exits $?"; cat import.log
echo three >>repo/code; commit repo three; must by import repo
bad=
by run --dry-run -- sh -ec 'echo edit >>lib/a; git status --short; git commit -qam edit; git log --oneline' || bad="git fails in runs;"
by backup saved || bad="$bad backup fails"
[ -z "$bad" ] || fail "after two imports that both committed: $bad"
