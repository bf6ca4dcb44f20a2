#!/bin/bash
# `gpg -d saved.gpg | branchyard restore /dev/stdin`, or `restore <(aws s3 cp ... -)`, must load the backup or fail.
# It prints "restored version 2: 2 files and 1 other value" and exits 0, and the new cluster has no file and no value.
# Breaks: O2; docs/operations.md, "`restore` checks the whole file first, and loads it into a cluster that has no commits".
# CONTROL=1 restores from the file itself.
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >a; echo two >b'
must by context put key value
must by backup saved.tar.zst
export BRANCHYARD_DIR=$T/cluster2
up
if [ -n "${CONTROL:-}" ]; then
	must by restore saved.tar.zst
elif ! timeout 30 "$BY" restore <(cat saved.tar.zst); then
	echo "ok: it was refused"
	exit 0
fi
[ "$(by cat a)" = one ] || fail "restore exited 0, and the workspace has these files: [$(by ls)]"
[ "$(by context get key)" = value ] || fail "restore exited 0, and the context key is missing"
echo ok
