#!/usr/bin/env bash
# An agent works on a branch in a second work tree, and deletes a file on main. Over 4,096 versions land (one second of the brief's load; here they
# only add to a counter), and it refreshes. It then merges that branch, as docs/git.md tells it to. The merge should bring only the branch's edit.
# But the trunk was rebuilt with new ids, so the merge base is now the IMPORT: the merge silently brings back the file that the agent had deleted,
# and that lands.
# CASE=conflict: a rival has edited a file that the agent never touched, and the merge stops with an add/add conflict in it.
# (With no imported history the merge is refused as unrelated. A rival's deletion comes back too, and ends the run as git_undo.)
# Breaks: docs/git.md, "A stash stays behind. So does a branch that does not merge, or that another work tree has. Merge, pick or apply those".
# Cause: internal/worker/history/gitrepo/move.go, move (read): past longestWindow the new trunk starts from another base, and nothing makes the old
#   tip an ancestor of it, by a parent or a graft. Branches that moveAll leaves behind rest on the old chain.
# CONTROL=1 lands 100 versions, and not 4,200.
# Other cases: conflict
. "$(dirname "$0")/../lib.sh"
up
must git init project; echo one >project/feature; commit project first; must by import project
land 'echo old > obsolete; echo one > theirs'
x() { by branch exec mine -- sh -ec "$1" </dev/null; }
must by branch open --id mine
must x 'git worktree add /tmp/second -b feature; cd /tmp/second; echo two >> feature; git commit -am feature'
must x 'git rm obsolete; git commit -m "Remove obsolete"'
if [ "${CASE:-}" = conflict ]; then land 'echo two >> theirs'; else land 'echo new > unrelated'; fi
count=4200; [ -z "${CONTROL:-}" ] || count=100
gateway=$(jq -r '.members[] | select(.role == "gateway").http_address' "$BRANCHYARD_DIR/cluster.json")
must timeout 120 curl -sSf --noproxy '*' --parallel --parallel-max 16 -H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" \
	--json '{"spec": {"effects": [{"kind": "KIND_COUNTER_ADD", "key": "n", "amount": 1}]}}' "http://$gateway/branchyard.v1.Branchyard/Run?n=[1-$count]"
[ "$(by counter get n)" = $count ] || exit 2
must by branch refresh mine
x 'git merge --no-edit feature' || fail "the merge failed, though the two sides changed different files"
by branch commit mine || fail "the commit was turned back"
[ "$(by cat feature | xargs)" = 'one two' ] || fail "the branch's edit is missing"
! by cat obsolete || fail "the merge brought back the file that the agent had deleted"
