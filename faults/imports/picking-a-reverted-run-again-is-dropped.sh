#!/usr/bin/env bash
# A person reverts a run's commit in git, and once that has landed, cherry-picks the run's commit again. Should: the change is back, as in git.
# Does: the import exits 0 with "0 files". With CASE=mirror the revert is `branchyard revert`, and the mirror then pushes a commit that takes the person's pick off the host.
# Breaks: journal/a-proven-base.md: "A copy of an export that has its original in its own history is taken as meant".
# Cause: gitbridge/exported.go, verify: a rewritten commit whose parent is ANY export, and whose tree is its version's, counts as that export,
#   though its parent is a later version. So it becomes the base, and descendsFromOriginal is never asked. Read. The plain import is wrong in 0.6 too.
# Repeats: 3 of 3 each. CONTROL=1 gives the pick a message of its own.
# Other cases: mirror
. "$(dirname "$0")/../lib.sh"
g() { must git -C me "$@"; }
if [ "${CASE:-}" = mirror ]; then
	sync() { g push origin main; must by mirror "$T/host" --branch main --once --dir "$T/cache"; g pull --ff-only origin main; }
else
	sync() { must by import me; must by export --git me; g merge --ff-only branchyard; }
fi
up; must git init --bare host; must git clone host me
echo 0 >me/a; commit me First; sync
must by run --id feature -- sh -c 'echo feature >f'; sync
run=$(git -C me log -1 --format=%H -- f)
if [ "${CASE:-}" = mirror ]; then must by revert feature; else g revert --no-edit "$run"; fi; sync
g cherry-pick "$run"; [ -z "${CONTROL:-}" ] || g commit --amend -m Again
[ -e me/f ] || exit 2
sync
[ "$(by cat f 2>&1)" = feature ] && [ -e me/f ] || fail "the pick is gone. Workspace: $(by ls | xargs); git: $(git -C me ls-files | xargs)"
