#!/usr/bin/env bash
# Agents share Go's build cache, which does not know of a header outside a package's folder.
# Right: each agent builds with its own header. Does: the second lands a number from the first's dry run.
. "$(dirname "$0")/../lib.sh"

[ -x /usr/local/go/bin/go ] && command -v cc >/dev/null || exit 2
up; mkdir -p p/include p/c
printf 'module m\ngo 1.21\n' >p/go.mod; echo '#define N 1' >p/include/c.h
printf 'package main\n\n// #include "../include/c.h"\nimport "C"\n\nfunc main() { println(C.N) }\n' >p/c/c.go
must by import p
must by run --dry-run -- sh -c 'echo "#define N 2" >include/c.h; go run ./c'
land 'go run ./c 2>out'
[ "$(by cat out)" = 1 ] || fail "the header has 1, and $(by cat out) landed"
