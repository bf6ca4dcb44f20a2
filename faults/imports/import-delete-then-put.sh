#!/bin/bash
# Promised: "a path twice in an import" is refused. An import deletes a path and then puts it, with the bytes that it has already.
# It should be refused (or leave the file). It commits, and the file is gone: the put is dropped as unchanged, and the deletion lands alone.
# CONTROL=1: the put has other bytes, and the import is refused.
. "$(dirname "$0")/../lib.sh"
mkdir tool; cp "$LIB/importtwice/main.go" "${SRC:?set SRC to the source tree}/go.sum" tool
{ echo "module replacer"; grep '^go ' "$SRC/go.mod"; echo "require github.com/branchyard/branchyard v0.0.0"; echo "replace github.com/branchyard/branchyard => $(realpath "$SRC")"; } >tool/go.mod
must go -C tool build -mod=mod -o ../replace .
up
land 'mkdir site; echo old > site/old.html; echo index > site/index.html'
if [ "${CONTROL:-}" ]; then ./replace changed; else ./replace index; fi
echo "site has:" $(by ls site)
by cat site/index.html >/dev/null || fail "the import committed without a file that it put"
