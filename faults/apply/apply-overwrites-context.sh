#!/usr/bin/env bash
# apply refuses a file that changed since the dry run, and revert does so for a context key too. apply overwrites such a key, so an acknowledged update is lost.
. "$(dirname "$0")/../lib.sh"
up
must by context put n 5
must by run --dry-run --id kept -- sh -c 'branchyard context put n $(($(branchyard context get n) + 1))'
[ -n "${CONTROL:-}" ] || must by context put n 10
by apply kept || { [ "$(by context get n)" = 10 ]; exit; }
[ -n "${CONTROL:-}" ] || fail "n was 10, and is $(by context get n) after applying a run that read 5"
