#!/usr/bin/env bash
# An agent edits a and builds, and a rival changes b. The agent's output lands without that change, so the next run's make must build it again.
# It lands after a refresh, or by an apply (CASE=apply), or because b has a rule and the agent's edit of it merges (CASE=merged).
# With CASE=revert an older output is put back, and with CASE=import an import changes only a stale output's mode.
# CONTROL=1 builds with `make -B`.
# Other cases: apply merged revert import
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
[ "${CASE:-}" != merged ] || printf '[[merge]]\npath = "b"\nrule = "append"\n' | must by policy set -
land "printf 'out: a b\n\t(date +%%N; cat a b) >out\n' >Makefile; echo 1 >a; echo 1 >b; make"
rival='echo rival >>b'
case ${CASE:-} in
apply)
	must by run --dry-run --id kept -- sh -ec 'echo edited >a; make'
	land "$rival"
	must by tenant set default --allow-apply; must by apply kept
	;;
revert) must by run --id again -- make -B; land "$rival"; must by revert again ;;
import) land "$rival"; must by export folder; chmod +x folder/out; must by import folder ;;
*)
	branch=$(by branch open) || exit 2
	if [ -z "${CASE:-}" ]; then edit='echo edited >a'; else edit='echo edited >>b'; fi
	must by branch exec "$branch" -- sh -ec "$edit; make"
	land "$rival"
	[ -n "${CASE:-}" ] || must by branch exec "$branch" -- branchyard refresh
	must by branch commit "$branch"
	;;
esac
land "make ${CONTROL:+-B}"
[ "$(by cat out | tail -n +2)" = "$(by cat a; by cat b)" ] || fail "make exited 0, and out is '$(by cat out | tail -n +2 | xargs)'"
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
