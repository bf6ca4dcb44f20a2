#!/usr/bin/env bash
# Two changes merge only if the rule's check passes. `apply --check` that fails the rule's check advises applying its own kept changes,
# which hold the merged file, and that lands it unchecked. CONTROL=1 leaves the second apply out.
. "$(dirname "$0")/../lib.sh"
up
land 'printf "a\n1\n2\n3\n4\nb\n" > list'
printf '%s\n' '[[merge]]' 'path = "list"' 'rule = "lines"' 'check = "! { grep -q A list && grep -q B list; }"' | must by policy set -
must by run --dry-run --id first -- sed -i s/a/A/ list
land 'sed -i s/b/B/ list'
by apply first --check true --id second
[ -n "${CONTROL:-}" ] || by apply second
[ "$(by cat list | grep -c '[AB]')" != 2 ] || fail "the head has a merged file that fails its rule's check"
