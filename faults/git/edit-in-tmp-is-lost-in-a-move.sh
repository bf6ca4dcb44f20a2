#!/usr/bin/env bash
# An open branch's only copy of an edit is in a work tree under /tmp, and its worker stops.
# Should: on its next worker it still ends `nested_edit`, and keeps the edit. With CASE=clone the tree is a clone.
# Breaks: docs/git.md, "Work trees and clones".
# Other cases: clone
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
must git init p; echo one >p/a; commit p first; must by import p
make='git worktree add /tmp/x'; [ -z "${CASE:-}" ] || make='git clone . /tmp/x'
must by branch open --id open
must inside open "$make; echo mended >/tmp/x/a"
must stop_worker_of open
by branch commit open --json >receipt
grep -q nested_edit receipt || fail "the edit was lost: $(cat receipt)"
by diff open | grep -qx +mended || fail "the edit was not kept"
echo ok
