#!/usr/bin/env bash
# A tenant with `--read-prefix services/red` can neither read, change nor remove services/pay, nor remove services. But it may write the note
# that makes all of services a submodule. The operator's next `export --git` then exits 0, names nothing, and drops the others' files from the mirror.
# Breaks: G11, docs/git.md: "Only a tenant that may write a path may change the note about it"; X5.
# Cause (read): internal/workspace/access/gitnotes.go `CanWriteContext` asks CanSee and CanWrite. The first is true of a prefix's ancestors,
# and the second of every path if there is no write prefix. Files need CanRead too (gateway/upload.go, worker/branch/tree.go `checkEmpty`).
# The root's git-import/ and git-restored/ notes are open to such a tenant for the same reason.
# Repeats: 3 of 3. CONTROL=1 leaves out the note.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
land 'mkdir -p services/red services/pay; echo r > services/red/a; echo p > services/pay/main.c'
must git init mirror
must by export --git mirror
tenant red --read-prefix services/red
as red by run -- rm -r services/pay && exit 2
[ -n "${CONTROL:-}" ] || as red by run -- branchyard context put git-submodule/services 1111111111111111111111111111111111111111
by export --git mirror || exit 2
git -C mirror ls-tree -r branchyard
git -C mirror cat-file -e branchyard:services/pay/main.c || fail "a tenant removed from the mirror a file that it may not even read"
