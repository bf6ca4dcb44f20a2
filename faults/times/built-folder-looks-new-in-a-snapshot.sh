#!/usr/bin/env bash
# A folder is often a target of make, as in "node_modules: package.json". An agent builds one, and then edits its source.
# A run from its snapshot must see the folder as older than that edit, and build again.
# Breaks: docs/sandbox.md, "a snapshot and a restore keep the order". CONTROL=1 takes no snapshot.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'deps: list\n\trm -rf deps; mkdir deps; cp list deps/installed; touch deps\n' >Makefile; echo old >list"
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'make; sleep 0.1; echo newer >list'
finish='make; cp deps/installed out'
if [ -z "${CONTROL:-}" ]; then
	snapshot=$(by branch snapshot "$branch") || exit 2
	must by run --from "$snapshot" -- sh -ec "$finish"
else
	must by branch exec "$branch" -- sh -ec "$finish"
	must by branch commit "$branch"
fi
out=$(by cat out) || exit 2
[ "$out" = newer ] || fail "make exited 0, but the folder still has '$out'"
