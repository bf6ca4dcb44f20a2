#!/bin/bash
# What one run has fetched with the real pip, the next does not fetch again. With `go`, the same holds for a module that go.sum names.
# With `purged`, a run has emptied pip's cache first.
# Breaks: docs/sandbox.md#the-build-cache.
# Other cases: go purged
. "$(dirname "$0")/../lib.sh"
. "$LIB/downloads.sh"
case ${CASE:-} in
go) must by run -- python3 registry.py one sh -ec "$go mod tidy"; use="$go run ." ;;
purged) land 'python3 -m pip cache purge; rm -r /cache/.pip || :'; use=$(pip_use --index-url "$registry/simple" word) ;;
*) use=$(pip_use --index-url "$registry/simple" word) ;;
esac
must by run --dry-run -- python3 registry.py one sh -ec "$use"
land "python3 registry.py one sh -ec '$use' >said 2>&1"
[ "$(by cat said | xargs)" = "one 0" ] || fail "the package's word and the number of fetches are: $(by cat said | xargs)"
echo ok
