#!/usr/bin/env bash
# A write that finds room at one name of a hard-linked file, and none at the next, must leave them alike.
# CONTROL=1 writes less than fits.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --scratch 64MiB
count=100; [ -z "${CONTROL:-}" ] || count=1
land ": > a; ln a b; ln a c; dd if=/dev/zero of=a bs=1M count=$count || true"
[ "$(by cat a | wc -c)" = "$(by cat c | wc -c)" ] || fail "two names of one file landed with different content"
