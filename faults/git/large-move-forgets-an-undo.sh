#!/usr/bin/env bash
# After a refresh, /usr/bin/git takes back a rival's commit in an open branch, which should end `git_undo`. But its worker stops, and .git is too
# large to move with it. The branch must still end so. CASE=mended first puts the file right, and must land.
# Breaks: docs/git.md, "If git gets there some other way, as /usr/bin/git, a library or a patch can, the run ends aborted".
# CONTROL=1 keeps .git small.
# Other cases: mended
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo base >util'
open_branch
base=$(x 'git rev-parse HEAD') || exit 2
land 'echo rival >>util'
must by branch refresh "$id"
must x "/usr/bin/git reset --hard $base"
[ -n "${CONTROL:-}" ] || must x 'truncate -s 300M .git/large'
must by node stop "$(by runs --live --json | jq -r --arg id "$id" '.live[] | select(.id == $id).worker')"
must x 'echo mine >other'
if [ "${CASE:-}" = mended ]; then
	must x 'git checkout origin/main -- util'
	by branch commit "$id" || fail "the mended branch was turned back"
else
	by branch commit "$id" --json | grep -q git_undo || fail "the branch did not end git_undo"
	by cat util | grep -q rival || fail "the rival's line is lost"
	by apply "$id" || fail "its changes could not be applied"
fi
