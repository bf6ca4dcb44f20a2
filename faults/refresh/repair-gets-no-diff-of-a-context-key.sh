#!/usr/bin/env bash
# A conflict gives a diff of each stale name. For a context key, a counter or a mailbox it is empty, though a refresh and `apply --repair` give one.
# Breaks: N8 ("each stale path, author and diff"), S8, S10.
# Cause (read): worker/branch/repair.go, describe, makes diffs only of files. A listed directory gets none either.
# Repeats: 3 of 3. CONTROL=1 asks by a refresh.
. "$(dirname "$0")/../lib.sh"
up
must by context put plan old
must by branch open --id b
must by branch exec b -- branchyard context get plan
must by context put plan new
if [ -n "${CONTROL:-}" ]; then by branch refresh b >news || exit 2; else by branch commit b >news 2>/dev/null; [ $? = 6 ] || exit 2; fi
by branch close b >/dev/null 2>&1
grep -qx +new news || fail "the conflict said only: $(cat news)"
