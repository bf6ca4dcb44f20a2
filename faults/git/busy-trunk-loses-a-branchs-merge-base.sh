#!/usr/bin/env bash
# An agent works on a branch in a second work tree, and deletes a file on main. Over 4,096 versions land (one second of the brief's load; here they
# only add to a counter), and it refreshes. It then merges that branch, as docs/git.md tells it to. The merge should bring only the branch's edit.
# The trunk starts again with new ids. If git then takes the import for the merge base, the file that the agent had deleted comes back, and lands.
# CASE=conflict: a rival has edited a file that the agent never touched, which must be no conflict.
# CASE=direct merges with /usr/bin/git. CASE=snapshot merges in a run from a snapshot.
# Breaks: docs/git.md, "A stash stays behind. So does a branch that does not merge, or that another work tree has. Merge, pick or apply those".
# CONTROL=1 lands 100 versions, and not 4,200.
# Other cases: conflict direct snapshot
. "$(dirname "$0")/../lib.sh"
up
must git init project; echo one >project/feature; commit project first; must by import project
land 'echo old > obsolete; echo one > theirs'
id=mine
x() { by branch exec $id -- sh -ec "$1" </dev/null; }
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
if [ "${CASE:-}" = snapshot ]; then id=later; must by branch open --id $id --from "$(by branch snapshot mine)"; fi
git=git; [ "${CASE:-}" != direct ] || git=/usr/bin/git
x "$git merge --no-edit feature" || fail "the merge failed, though the two sides changed different files"
by branch commit $id || fail "the commit was turned back"
[ "$(by cat feature | xargs)" = 'one two' ] || fail "the branch's edit is missing"
! by cat obsolete || fail "the merge brought back the file that the agent had deleted"
