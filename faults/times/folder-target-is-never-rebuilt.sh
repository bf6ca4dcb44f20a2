#!/usr/bin/env bash
# A committed folder is a target of make. A later commit changes its prerequisite, so the next run's make must fill it again.
# With CASE=listed the kernel already has every time when make starts. With CASE=commit one run builds and then edits, and with
# CASE=import no build tool has written the folder. With CASE=refresh the change comes by a refresh, and with CASE=check a check builds.
# With CASE=restore the change comes before a backup.
# With CASE=named the makefile has an unusual name, and the kernel has every time. With CASE=bare make also has no rules of its own.
# CASE=unseen is both. Cause of that (read): the kernel then answers all that make asks, so the branch never hears of it.
# CONTROL=1 has a file in the folder as the target.
# Other cases: listed commit import refresh check restore named bare unseen
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
mkdir -p files/site
printf "site${CONTROL:+/page}: page\n\tmkdir -p site/old; cp page site; cp page site/old/\$\$\$\$; touch site\n" >files/Makefile
echo 1 | tee files/page >files/site/page
[ "${CASE:-}" = import ] || rm -r files/site
must by import files
case ${CASE:-} in
commit) land 'make; echo 22 >page' ;;
refresh)
	land make
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- sh -ec 'ls site; make'
	land 'echo 2 >page; make; echo new >site/extra'
	land 'echo 22 >page'
	must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
	must by branch commit "$branch"
	;;
check)
	land make
	must by tenant set red --required-check make
	must by run --tenant red -- sh -c 'echo 22 >page'
	;;
restore)
	land make && land 'echo 22 >page'
	must by backup saved.tar.zst && must by down
	export BRANCHYARD_DIR=$T/cluster2
	up && must by restore saved.tar.zst
	;;
import) land 'echo 22 >page' ;;
*) land make && land 'echo 22 >page' ;;
esac
case ${CASE:-} in
listed) land 'ls -lR; cat Makefile; make' ;;
named) land 'cp Makefile /tmp/rules; ls -lR; make -f /tmp/rules' ;;
bare) land 'cat Makefile | make -r -f -' ;;
unseen) land 'stat site page; cat Makefile | make -r -f -' ;;
refresh | check) ;;
*) land make ;;
esac
[ "$(by cat site/page)" = 22 ] || fail "make exited 0, and site/page is stale"
by run -- make -q >/dev/null 2>&1 || fail "the folder is current, and make would build it again"
