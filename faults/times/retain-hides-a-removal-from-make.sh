#!/usr/bin/env bash
# A list is built from a folder, and a later commit removes one of its files. `retain` forgets that name. The folder's newest
# removal is of a name that the tenant may not see, and that name then comes back. The tenant's make must build the list again.
# CONTROL=1 retains all.
# Takes: 35 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
command -v make >/dev/null || exit 2
up
find_gateway
tenant builder --read-prefix={Makefile,list,gen/a,gen/b}
mkdir -p files/gen && touch files/gen/{a,b,secret}
printf 'list: gen\n\tls gen >list\n' >files/Makefile
must by import files
must as builder by run -- make
land 'rm gen/b'
must by run --id last -- rm gen/secret
if [ -z "${CONTROL:-}" ]; then
	must by retain 1
	for _ in 1 2 3; do must by counter add n 1; done
	is_abridged() { by receipt last --json | jq -e .abridged; } # which comes a pass after the names have gone
	await 120 is_abridged
fi
land 'touch gen/secret'
must by node stop store-1 && must by node start store-1 # it may have kept a listing
must by node stop worker-1 && must by node start worker-1
must as builder by run -- make
[ "$(by cat list | xargs)" = a ] || fail "make exited 0, and the list is '$(by cat list | xargs)'"
as builder by run -- make -q >/dev/null 2>&1 || fail "the list is current, and make would build it again"
