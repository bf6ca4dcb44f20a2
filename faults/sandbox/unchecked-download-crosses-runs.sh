#!/bin/bash
# A registry has other content under the name that a dry run fetched, and no checksum covers it. A run must land what its registry has.
# By default that is a Go module which go.sum lacks, under GOSUMDB=off. With `pip`, it is a URL with no hash.
# With `no-hashes`, pip's index gives none, and with `simple` it gives the new one.
# Breaks: docs/sandbox.md#the-build-cache. CONTROL=1 leaves out the dry run.
# Other cases: pip no-hashes simple
. "$(dirname "$0")/../lib.sh"
. "$LIB/downloads.sh"
use="$go mod tidy; $go run ."
case ${CASE:-} in
pip) use=$(pip_use "$registry/word-1.0-py3-none-any.whl") ;;
no-hashes | simple) use=$(pip_use --index-url "$registry/$CASE" word) ;;
esac
[ -n "${CONTROL:-}" ] || must by run --dry-run -- python3 registry.py tried sh -ec "$use"
land "python3 registry.py landed sh -ec '$use' >said 2>&1"
by cat said | grep -qx landed || fail "the run used the dry run's package: $(by cat said | xargs)"
echo ok
