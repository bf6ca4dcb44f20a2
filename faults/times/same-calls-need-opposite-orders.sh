#!/usr/bin/env bash
# An agent's phony rule writes x, and a rival's writes y. After a refresh, make must bring the target up to date.
# Here x is made from y. With CASE=source y is made from x, and until the refresh every program makes the same calls.
# Cause of that (shown): the two need opposite orders of x and y. A change that mends one case must not break the other.
# Other cases: source
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
target=x source=y
[ -z "${CASE:-}" ] || target=y source=x
mkdir files
printf "$target: $source\n\tcp $source $target\nfirst:\n\techo 1 >x; echo 1 >y\nours:\n\tcat y; echo 22 >x\ntheirs:\n\techo 333 >y\n" >files/Makefile
must by import files
land 'make first'
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- make ours
land 'make theirs'
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
[ "$(by cat x)" = "$(by cat y)" ] || fail "make exited 0, and $target is stale"
