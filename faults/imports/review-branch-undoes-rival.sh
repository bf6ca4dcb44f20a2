#!/usr/bin/env bash
# `export --git --run ID` should put a run's kept changes on top of the version that the run saw, and agree with `diff ID`.
# For an --auto-apply run that ended in a conflict, it puts the agent's old files on top of the newer version. So the review
# commit takes back the rival's commit, and importing the branch, as the manual says to, deletes the rival's lines with no conflict.
# Breaks: G15; docs/git.md, "on top of the version that the run saw".
# Cause (read): gitbridge/review.go, ExportRun, takes the base from Receipt.Fork. For --auto-apply that is the fork of the apply
# (lifecycle/session.go, noteFork), while the changes that are kept (lifecycle/apply.go:72) were made on the agent's, Kept.Fork.
# Repeats: 3 of 3. CONTROL=1 makes a plain dry run in place of --auto-apply.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
must by tenant set default --allow-apply
must git init repo; seq 20 >repo/code; commit repo start; must by import repo
how=--auto-apply; [ -z "${CONTROL:-}" ] || how=--dry-run
by run $how --id fix -- sh -ec 'sed -i "s/^2$/agent/" code; echo edited
	for i in $(seq 600); do [ ! -e /cache/go ] || exit 0; sleep 0.1; done; exit 1' >fix.log 2>&1 &
agent=$!
await 60 grep -q edited fix.log
land 'sed -i "s/^19$/rival/" code'
must by run --dry-run -- touch /cache/go
wait $agent; cat fix.log
by diff fix >fix.patch && grep -qx +agent fix.patch || exit 2
must by export --git repo
must by export --git repo --run fix
echo "diff says:   $(grep '^[-+][^-+]' fix.patch | xargs)"
echo "branch says: $(git -C repo show --format= run/fix | grep '^[-+][^-+]' | xargs)"
by import repo --rev run/fix
by cat code | grep -qx rival || fail "importing the review branch deleted the rival's acknowledged line, which the agent never touched"
! git -C repo show --format= run/fix | grep -qx -- -rival || fail "the review commit takes back the rival's line"
