#!/usr/bin/env bash
# A list is built from a folder of generated files, and a later commit removes one of those. After a restore, make must build the list again.
# With CASE=target the folder is itself a target, and with CASE=twice the restored cluster is backed up and restored too.
# CONTROL=1 takes no backup.
# Other cases: target twice
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
restore_into() {
	must by backup "$1.tar.zst" && must by down
	export BRANCHYARD_DIR=$T/$1
	up && must by restore "$1.tar.zst"
}
up
mkdir files
printf 'list: gen\n\tls gen >list\nfill:\n\tmkdir gen; echo >gen/a; echo >gen/b\n' >files/Makefile
first='make fill; make'
if [ "${CASE:-}" = target ]; then
	printf 'gen: names\n\tmkdir -p gen; [ -e list ] || echo >gen/b; date +%%N >gen/a; touch gen\n' >>files/Makefile
	touch files/names && first='make'
fi
must by import files
land "$first"
land 'rm gen/b'
[ -n "${CONTROL:-}" ] || restore_into cluster2
[ "${CASE:-}" != twice ] || restore_into cluster3
land make
[ "$(by cat list | xargs)" = a ] || fail "make exited 0, and the list is '$(by cat list | xargs)'"
by run -- make -q >/dev/null 2>&1 || fail "the list is current, and make would build it again"
