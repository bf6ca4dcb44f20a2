#!/usr/bin/env bash
# What make wrote is known as an output wherever it goes. An agent looks at a rival's output, which lacks the agent's edit, so make must
# build it again after the refresh. The output first goes through a backup and a restore, or through what CASE names.
# With CASE=import it was imported, and the rival is the first to build it.
# Other cases: import snapshot apply check chmod
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
mkdir project; printf 'out: a b\n\tcat a b >out\n' >project/Makefile; echo 1 >project/a; echo 1 >project/b; must make -C project
must by import project
rival='echo 22 >b; make'
if [ -z "${CASE:-}" ]; then # a chmod is all that the rival does, so the mark and the order must be the backup's
	land "$rival"; land 'echo 333 >b'; land 'chmod 600 out'
	must by backup saved.tar.zst; must by down
	export BRANCHYARD_DIR=$T/cluster2
	up; must by restore saved.tar.zst
	by run -- make -q >/dev/null 2>&1 && fail "the restore made a stale output current"
fi
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'cat out; echo edited >a'
case ${CASE:-} in
import) land "$rival" ;;
snapshot)
	other=$(by branch open) || exit 2
	must by branch exec "$other" -- sh -ec "$rival"
	snapshot=$(by branch snapshot "$other") || exit 2
	must by run --from "$snapshot" -- true
	;;
apply) must by run --dry-run --id kept -- sh -ec "$rival"; must by tenant set default --allow-apply; must by apply kept ;;
check) must by tenant set default --required-check true; land "$rival" ;;
chmod) land "$rival"; land 'chmod 600 out' ;;
*) land 'chmod 644 out' ;;
esac
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
[ "$(by cat out)" = "$(by cat a; by cat b)" ] || fail "make exited 0, and out is '$(by cat out | xargs)'"
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
