#!/usr/bin/env bash
# A cluster is restored twice under one name. Between the restores a mirror pushes a run that is archived, and one that is not.
# Should: an import of that repository into another directory names only the second. Did: it named both, and advised reverting them.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
send() { must by run --id "$1" -- sh -c "echo $1 >$1"; must by mirror "$T/host" --branch main --once --dir "$T/cache"; }
archive_to() { URL=file://$T/$1; start_archiver; archived; kill_archiver; }
restore() {
	must by down
	must rm -r "$BRANCHYARD_DIR/data"; must cp -a blank "$BRANCHYARD_DIR/data"
	must by up; must by restore --from "$URL"
}
up; must by down; must cp -a "$BRANCHYARD_DIR/data" blank; must by up
must git init --bare host
send first; archive_to one; restore
send restored; archive_to two; send lost; restore
must git clone host person
by import person --prefix other 2>refusal && fail "it imported a lost run"
grep -q 'run lost' refusal && ! grep -q 'run restored' refusal || fail "$(cat refusal)"
must by import person --prefix other --rev HEAD^
