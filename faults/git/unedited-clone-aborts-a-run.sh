#!/usr/bin/env bash
# A run leaves a clone or a work tree in the workspace that has no edit of its own. It must land, and not end `nested_edit`.
# CASE=converted: git has converted the clone's files. CASE=unreadable: the worker cannot read its objects.
# CASE=resolved: the edit was picked into the workspace, where it conflicted and was resolved. CASE=retain: its commit is no longer kept.
# Breaks: docs/git.md, "Work trees and clones".
# Other cases: converted unreadable resolved retain
. "$(dirname "$0")/../lib.sh"
. "$LIB/nested.sh"
case ${CASE:-} in
converted)
	origin='git init /tmp/o; cd /tmp/o' clone='git add .; git commit -m First; git clone file:///tmp/o /workspace/dep'
	lands "$origin; echo '* ident' >.gitattributes; echo '\$Id\$' >f; $clone; grep Id: /workspace/dep/f" "$plain"
	lands "$origin; git lfs install; git lfs track f; echo data >f; $clone; grep data /workspace/dep/f" "$plain"
	keeps "$origin; git lfs install; git lfs track f; echo data >f; $clone; echo mine >/workspace/dep/f" +mine
	;;
unreadable) lands 'git clone --shared /tmp/lib dep' "$plain" ;;
retain)
	land 'echo 1 >.gitignore'; land 'echo 2 >.gitignore'
	for _ in 1 2 3 4; do must by counter add versions 1; done
	must by branch open --id older; must by branch exec older -- git worktree add w HEAD~
	is_dropped() { ! by cat --at 3 .gitignore; }
	must by retain 2; await 90 is_dropped
	by branch commit older || fail "a work tree with no edit aborted the run"
	;;
resolved)
	lands 'git worktree add w; echo mine >>w/.gitignore; git -C w commit -am Mine; echo ours >>.gitignore; git commit -am Ours
		git cherry-pick w || { echo both >.gitignore; git commit -am Both; }' "$plain"
	;;
*)
	lands 'git init dep; cd dep; git fetch /tmp/lib v1; git checkout FETCH_HEAD' "$plain"
	lands 'git clone /tmp/lib dep; cd dep; git fetch origin pull/1/head:request; git fetch' "$plain"
	lands 'git clone /tmp/lib dep; cd dep; git fetch origin pull/1/head; git checkout FETCH_HEAD; git fetch' "$plain"
	lands 'git clone --no-tags /tmp/lib dep; git -C dep remote remove origin' "$plain"
	lands 'git worktree add w; touch w/probe; git -C w add .; git -C w commit -m Probe; git merge w; rm probe' "$plain"
	;;
esac
