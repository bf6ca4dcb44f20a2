#!/bin/bash
# What one run has fetched with the real pip, the next does not fetch again. With `purged`, a run has emptied pip's cache first.
# With `go`, the same holds for a module that go.sum names, even for a go that is not on PATH and has no registry.
# With `other-sum`, a dry run's go.sum gave that version other content.
# Breaks: docs/sandbox.md#the-build-cache.
# Other cases: go other-sum purged
. "$(dirname "$0")/../lib.sh"
. "$LIB/downloads.sh"
case ${CASE:-} in
go | other-sum)
	[ "$CASE" = go ] || must by run --dry-run -- python3 registry.py tried sh -ec "$go mod tidy; $go run ."
	must by run -- python3 registry.py one sh -ec "$go mod tidy"
	use="$go run ."
	;;
purged) land 'python3 -m pip cache purge; rm -rf /cache/*' ;&
*) use=$(pip_use --index-url "$registry/simple" word) ;;
esac
must by run --dry-run -- python3 registry.py one sh -ec "$use"
land "python3 registry.py one sh -ec '$use' >said 2>&1"
[ "$(by cat said | xargs)" = "one 0" ] || fail "the package's word and the number of fetches are: $(by cat said | xargs)"
# shellcheck disable=SC2016 # for the run's shell
[ "${CASE:-}" != go ] || land 'export GOPROXY=off PATH=$(go env GOROOT)/bin; go vet . && go mod download && go mod verify'
echo ok
