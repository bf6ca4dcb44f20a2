#!/usr/bin/env bash
# An output that depends on a folder (make's usual way to notice a removed source) is out of date once a file leaves that folder.
# But a folder's time is the clock's, while files run ahead of the clock after any quick rewrite at one size (here of VERSION). So the
# folder is OLDER than the output that was built before the removal. make says "up to date", and the run commits the stale output.
# One such rewrite gives a window of up to a second; the script makes twenty, so as not to depend on timing.
# With CASE=commit an earlier commit removed the file, and with CASE=refresh a rival's did. With CASE=touch no file is ahead:
# `touch FOLDER` exits 0 and does nothing.
# Nor is any ahead with CASE=repair or CASE=snapshot: a new sandbox shows a folder with the time at which the branch began, before all its writes.
# Breaks: docs/sandbox.md, make "may then warn of clock skew, and still builds correctly".
# CONTROL=1 lets VERSION grow, so that no file is ahead. With CASE=touch it makes and removes a file instead,
#   with CASE=repair the rival also changes a file, and with CASE=snapshot there is none.
# Other cases: commit refresh touch repair snapshot
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "mkdir src; echo a >src/a; echo b >src/b; echo 10 >VERSION; printf 'out: src VERSION\n\tcat src/* >out\n' >Makefile"
if [ "${CASE:-}" = touch ]; then
	change='touch src'
	[ -z "${CONTROL:-}" ] || change='touch src/new; rm src/new'
	land "make; echo c >src/b; $change; make"
	[ "$(by cat out | xargs)" = 'a c' ] || fail "touch exited 0, and make kept the old output"
	exit 0
fi
case ${CASE:-} in
repair | snapshot) rewrites= ;;
*) rewrites=$(seq 11 30) ;;
esac
for n in $rewrites; do
	if [ -z "${CONTROL:-}" ]; then land "echo $n >VERSION"; else land "echo $n >>VERSION"; fi
done
case ${CASE:-} in
commit)
	if [ -z "${CONTROL:-}" ]; then land 'echo 31 >VERSION; make'; else land make; fi
	land 'rm src/b'
	land make
	;;
refresh)
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- make
	land 'rm src/b'
	must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
	must by branch commit "$branch"
	;;
repair)
	branch=$(by branch open --repair 'ls src; test -e src/b; make') || exit 2
	must by branch exec "$branch" -- make
	if [ -z "${CONTROL:-}" ]; then land 'rm src/b'; else land 'rm src/b; echo 11 >>VERSION'; fi
	must by branch commit "$branch"
	;;
snapshot)
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- sh -ec 'make; sleep 0.1; rm src/b'
	if [ -z "${CONTROL:-}" ]; then
		snapshot=$(by branch snapshot "$branch") || exit 2
		must by run --from "$snapshot" -- make
	else
		must by branch exec "$branch" -- make
		must by branch commit "$branch"
	fi
	;;
*) land 'make; rm src/b; make' ;;
esac
out=$(by cat out) || exit 2
[ "$out" = a ] || fail "src/b is gone and make exited 0, but the committed output still has it: $(xargs <<<"$out")"
