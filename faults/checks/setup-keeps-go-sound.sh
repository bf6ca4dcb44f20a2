#!/bin/bash
# A set-up step that only compiles Go is not run for each change. Its builds must still change no verdict: not through what assembly or C
# includes, nor an embedded file, nor vet's reports, nor a test that spoils the cache. With `cgo`, the project has C.
# Breaks: docs/checks.md#go.
# Other cases: cgo
# Takes: 90 s
. "$(dirname "$0")/../lib.sh"
[ -x /usr/local/go/bin/go ] && [ "$(uname -m)" = x86_64 ] || exit 2
up; mkdir -p p/{a,h,pure}; cd p || exit 2
printf 'module m\ngo 1.24\n' >go.mod; echo '#define V 1' >h/v.h; printf '//go:build ignore\n#define W 1\n' >h/_w.go; printf 1 >pure/n
printf 'package a\n\nfunc V() int64\n' >a/a.go
# shellcheck disable=SC2016 # it is assembly
printf '#include "../h/v.h"\n#include "../h/_w.go"\nTEXT ·V(SB),4,$0-8\n\tMOVQ $(V*W), ret+0(FP)\n\tRET\n' >a/a_amd64.s
printf 'package pure\n\nimport _ "embed"\n\n//go:embed n\nvar N string\n' >pure/pure.go
cat >pure/pure_test.go <<'END'
package pure

import ("m/a"; "os"; "testing")

// If a step ran this, every later check would find the file.
func TestMain(m *testing.M) {
	if _, err := os.Stat("/cache/spoilt"); err == nil { os.Exit(3) }
	os.WriteFile("/cache/spoilt", nil, 0o666)
	m.Run()
}

func TestAll(t *testing.T) { if a.V() != 1 || N != "1" { t.Fatal(a.V(), N) } }
END
if [ "${CASE:-}" = cgo ]; then
	mkdir c; echo 'static int value(void) { return 1; }' >h/_c.go
	printf 'package c\n\n// #include "../h/_c.go"\nimport "C"\nimport "fmt"\n\nvar S = fmt.Sprintf("%%d", C.value())\n' >c/c.go
fi
cd ..; must by import p
must by tenant set t --check-setup "go test -run '^\$' ./..." --required-check 'go test -x ./... 2>/tmp/said; code=$?; echo "compiled $(grep -c "/compile -o" /tmp/said)"; exit $code'
try() { # OUTCOME CHANGE
	id=run-$((++n)); by run --json --id $id --tenant t -- sh -c "$2" >receipt 2>/dev/null
	[ "$(jq -r .outcome receipt)" = "$1" ] || fail "'$2' was not $1: $(cat receipt; by logs $id 2>&1)"
}
n=0
try committed 'echo 1 >notes'
try committed 'echo "var More int" >>pure/pure.go'
compiled=$(by logs $id 2>&1 | sed -n 's/^compiled //p')
[ "$compiled" -le 12 ] || fail "a warm check compiled $compiled packages"
! by logs $id 2>&1 | grep -c '^ok.*m/pure' | grep -qvx 1 || fail "the step ran again: $(by logs $id 2>&1)"
if [ "${CASE:-}" = cgo ]; then
	try aborted 'sed -i s/int/double/ h/_c.go' # only vet objects
else
	try aborted 'echo "#define V 2" >h/v.h'
	try aborted 'sed -i "s/W 1/W 2/" h/_w.go'
	try aborted 'printf 2 >pure/n'
	try aborted 'printf "package pure\nimport \"fmt\"\nvar S = fmt.Sprintf(\"%%d\", \"\")\n" >pure/vet.go'
	try aborted 'echo "half an edit" >>a/a.go; echo >>go.mod' # the step runs on this one, and fails
fi
try committed 'echo 2 >notes'
echo ok
