#!/usr/bin/env bash
# Go's build cache covers only a package's own folder. A check must still notice a broken header in another.
. "$(dirname "$0")/../lib.sh"

[ -x /usr/local/go/bin/go ] && command -v cc >/dev/null || exit 2
up; mkdir -p p/include p/c p/asm p/pure
printf 'module m\ngo 1.21\n' >p/go.mod; echo '#define N 1' >p/include/c.h; echo '#define N 1' >p/include/asm.h
printf 'package c\n\n// #include "../include/c.h"\nimport "C"\n\nconst N = C.N\n' >p/c/c.go
echo 'package asm' >p/asm/asm.go; echo '#include "../include/asm.h"' >p/asm/asm.s
echo 'package pure' >p/pure/pure.go
must by import p; must by tenant set default --required-check 'go build -v ./...'
land 'echo 1 >notes'
for header in c.h asm.h; do
	by run -- sh -c "echo 'half an edit' >include/$header" >log 2>&1
	by cat "include/$header" | grep -q define || fail "the required check passed, though $header does not compile"
	grep -q "include/$header" log || fail "the check did not fail on $header"
done
