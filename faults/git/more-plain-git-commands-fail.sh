#!/usr/bin/env bash
# These work in a clone, and fail in a run. `git stash push` with a wildcard that matches only unchanged files: "did not match any files".
# CASE=magic: the same for `git add` and `git restore` with :(glob). CASE=lfs: `git lfs ls-files` says "missing object" in any workspace.
# Breaks: G1 and G7. Other ways to show plain-git-commands-fail.
# Cause: internal/worker/sandbox/gitshim/words.go, mustMatch (read), covers neither a stash without -- nor pathspecs with magic.
#   For lfs, probably the relative path in .git/objects/info/alternates, with git-lfs 3.3 (not traced).
# Repeats: 3 of 3. CONTROL=1 runs the command in an exported clone.
# Other cases: magic lfs
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir -p web api/v1 docs; echo 1 > web/a.js; echo 1 > api/v1/a.go; echo 1 > docs/a.md; echo 1 > README'
case ${CASE:-} in
magic) try='git add ":(glob)**/*.js" ":(glob)**/*.go"' ;;
lfs) must git lfs version; try='git lfs ls-files' ;;
*) try='git stash push "*.js" "*.go"' ;;
esac
where=("$BY" run --)
[ -z "${CONTROL:-}" ] || { must by export --git clone; where=(env -C clone); }
"${where[@]}" sh -ec "echo 2 > web/a.js; $try" || fail "$try failed"
