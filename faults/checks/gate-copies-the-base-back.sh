#!/bin/bash
# A size gate takes the base from `git worktree add`, and copies its sources over the checkout to measure them.
# The change must land, or the run be aborted with it kept. Instead the run is `committed` without it, and nothing is kept or said.
#   tmp: by way of a temporary file.   subst: through the shell.   older: the last release's files, which also undoes another run.
#   formatted: a formatter runs first, and git itself then takes the change out (`git apply -R`), which leaves bytes that no commit has.
# Breaks: docs/checks.md, "A check fails if it leaves a file as git took it from another commit".
# Cause: read. gitrepo/takenback.go, noteCheckChange, only judges paths that git, tar, patch or unzip wrote, and only by whole blobs. Nothing
#   asks whether the sealed check has put a path that the run changed back to what the trunk has.
# Repeats: 3 of 3 for each case. CONTROL=1 ends the gate with `git checkout HEAD -- .`.
# Other cases: tmp subst older formatted
. "$(dirname "$0")/../lib.sh"
up
mkdir -p p/src; must git -C p init; seq 9 >p/src/app.js; echo old >p/src/lib.js; commit p first; must git -C p tag v1; must by import p
land 'echo rival >src/lib.js'
case ${CASE:-} in
tmp) gate='git show origin/main:src/app.js >/tmp/base.js; cp /tmp/base.js src/app.js' ;;
subst) gate='base=$(git show origin/main:src/app.js); echo "$base" >src/app.js' ;;
older) gate='git worktree add -q /tmp/base v1; cp -r /tmp/base/src .' ;;
formatted) gate='sed -i "1s/$/;/" src/app.js; git diff origin/main HEAD | git apply -R' ;;
*) gate='git worktree add -q /tmp/base origin/main; cp -r /tmp/base/src .' ;;
esac
gate="set -e; new=\$(wc -c <src/app.js); $gate; [ \$new -le \$((\$(wc -c <src/app.js) + 1000)) ]"
[ -z "${CONTROL:-}" ] || gate="$gate; git checkout HEAD -- ."
must by tenant set t --required-check "$gate"
by run --id work --tenant t -- sh -c 'echo mine >>src/app.js'; status=$?
by cat src/lib.js | grep -qx rival || fail "the check has undone another run"
by cat src/app.js | grep -qx mine && exit 0
[ $status != 0 ] || fail "the run is committed without its change"
by diff work | grep -qx +mine || fail "the change was not kept"
