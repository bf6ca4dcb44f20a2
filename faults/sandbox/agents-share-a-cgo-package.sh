#!/usr/bin/env bash
# Agents share Go's build cache, whose keys leave out a header in another folder than the package's.
# Each agent must build with its own header, depend on it, and still find compiled the pure Go, and all of the standard library that has no C.
# With CASE=old-go the go command ignores GOCACHEPROG, as it does before 1.24. It must be as right, but builds cold.
# Other cases: old-go
. "$(dirname "$0")/../lib.sh"

[ -x /usr/local/go/bin/go ] && command -v cc >/dev/null || exit 2
up; mkdir -p p/include p/c p/asm p/pure p/cmd
printf 'module m\ngo 1.21\n' >p/go.mod; echo '#define N 1' >p/include/c.h; echo '#define N 1' >p/include/asm.h
printf 'package c\n\n// #include "../include/c.h"\nimport "C"\n\nconst N = C.N\n' >p/c/c.go
printf 'package asm\n\nvar N int64\n' >p/asm/asm.go
# shellcheck disable=SC2016 # the dollars are the assembler's
printf '#include "../include/asm.h"\nDATA ·N(SB)/8, $N\nGLOBL ·N(SB), 16, $8\n' >p/asm/asm.s
echo 'package pure' >p/pure/pure.go
printf 'package main\n\nimport (\n"m/asm"\n"m/c"\n_ "m/pure"\n)\n\nfunc main() { println(c.N, asm.N) }\n' >p/cmd/main.go
must by import p
go=go; [ -z "${CASE:-}" ] || go='env -u GOCACHEPROG go'

must by run --dry-run -- sh -ec "sed -i s/1/2/ include/*; $go run ./cmd; $go vet ./c"
land "$go run -v ./cmd 2>log; $go run -v ./cmd 2>again"
[ "$(by cat log | tail -n 1)" = '1 1' ] || fail "the headers have 1, and $(by cat log | tail -n 1) landed"
[ -n "${CASE:-}" ] || ! by cat log | grep -vx runtime/cgo | grep -E '^(runtime|m/pure)' || fail "the build was cold"
! by cat again | grep ^m/ || fail "one command compiled a package twice"
by run --dry-run -- sh -c "echo 'half an edit' >include/c.h; $go vet ./c" 2>&1 | grep 'half an edit' || fail "go vet missed a broken header"

branch=$(by branch open)
must by branch exec "$branch" -- sh -c "$go run ./cmd 2>out"
land "echo '#define N 3' >include/c.h"
by branch commit "$branch" 2>&1 | grep include/c.h || fail "the commit did not conflict on the header that it was built from"
