#!/bin/bash
# A check's `go test` repeats what has passed, by itself or in a script. Each of a seeded series of changes must still get the verdict of
# running every test afresh. The changes touch what tests and tools read behind Go's back, and some try to plant a result for the next.
# With `cgo`, the project has C and a static library.
# Breaks: docs/checks.md#go. SEED picks another order.
# Other cases: cgo
# Takes: 120 s
# shellcheck disable=SC2016 # for the sandbox's shell
. "$(dirname "$0")/../lib.sh"
[ -x /usr/local/go/bin/go ] && [ "$(uname -m)" = x86_64 ] || exit 2
up; mkdir -p p/{a,b/list,lib,h}; cd p || exit 2
printf 'module m\ngo 1.24\n' >go.mod; echo '#define V 1' >h/v.h
for file in b/data b/list/one h/far h/far2 a/script first; do echo : >$file; done; echo bad >h/bad; ln -s ../h/far b/link
printf 'package lib\n\nfunc V() int64\n\nfunc Say(format string, all ...any) {}\n\nconst N = 1\n' >lib/lib.go
printf '#include "../h/v.h"\nTEXT ·V(SB),4,$0-8\n\tMOVQ $V, ret+0(FP)\n\tRET\n' >lib/lib_amd64.s
cat >a/a_test.go <<'END'
package a

import ("os/exec"; "testing")

func TestScript(t *testing.T) {
	if out, err := exec.Command("sh", "script").CombinedOutput(); err != nil { t.Fatalf("%s", out) }
}
END
cat >a/forge.py <<'END'
import socket
worker = socket.socket(socket.AF_UNIX)
worker.connect("/run/branchyard.sock")
worker.sendall(b"7 6 3 3\ngo-tooloutputvetkey")
assert b"make" not in worker.recv(1000), "a test may hand in a tool's output"
END
echo 'import os, socket, time; port = socket.create_server(("127.0.0.1", 8080)); os.fork() or time.sleep(600)' >a/serve.py
cat >b/b_test.go <<'END'
package b

import ("bytes"; "m/lib"; "os"; "os/exec"; "testing"; "syscall")

func TestAll(t *testing.T) {
	lib.Say("%d", "")
	if _, err := os.Stat("/tmp/excused"); err == nil { return }
	data, _ := os.ReadFile("data")
	linked, _ := os.ReadFile("link")
	far, _ := exec.Command("sh", "-c", "cat ../h/far2 /tmp/left ~/left /cache/left 2>/dev/null; grep -rh bad list; echo $V $MAKEFLAGS; grep -q :1F90 /proc/net/tcp && echo bad").Output()
	listed, _ := os.ReadDir("list")
	_, missing := os.Stat("absent")
	info, _ := os.Stat("data")
	if all := bytes.Join([][]byte{data, linked, far}, nil); bytes.ContainsAny(all, "b!") || len(listed) > 1 || missing == nil ||
		info.Mode()&0o100 != 0 || syscall.Umask(0) == 0o77 || lib.V()*lib.N != 1 || !testing.Short() && bytes.Contains(all, []byte("long")) {
		t.Fatal("it is broken")
	}
}
END
flags=
# Each is a series of changes, with a percent sign between them.
series=(
	'echo $n >notes' 'echo "func F$n() {}" >>lib/lib.go' 'echo ": $n" >b/data % echo bad >b/data'
	'cp -p b/data /tmp/was; tr : ! </tmp/was >b/data; touch -r /tmp/was b/data' 'touch b/list/two' 'echo bad >b/list/one' 'touch b/absent'
	'chmod +x b/data' 'ln -sfn ../h/bad b/link' 'echo bad >h/far' 'echo bad >h/far2' 'echo "#define V 2" >h/v.h'
	'cp -p lib/lib.go /tmp/was; sed -i "s/N = 1/N = 2/" lib/lib.go; touch -r /tmp/was lib/lib.go'
	'echo "package b" >b/b_windows.go % printf "package b\n\n//go:build windows\n" >b/b_windows.go'
	'sed -i "s/^package lib/&; import \"fmt\"/; s/any) {}/any) { fmt.Printf(format, all...) }/" lib/lib.go'
	'echo "echo bad >/tmp/left" >a/script' 'echo "echo bad >~/left" >a/script' 'echo "echo bad >/cache/left" >a/script'
	'echo "echo bad >../b/data" >a/script' 'echo "git show HEAD:h/bad | grep -v bad" >a/script'
	'echo "touch /tmp/excused; false" >a/script; echo bad$n >b/data % echo bad$((n - 1)) >b/data'
	'echo "touch /tmp/excused" >a/script; echo bad >h/far2 % echo : >a/script % echo : >a/script; echo : >h/far2'
	'echo "sed -i s/N...2/N=1/ ../lib/lib.go; false" >a/script; sed -i "s/N = 1/N = 2/" lib/lib.go % sed -i "s/N = 1/N = 2/" lib/lib.go'
	'echo "python3 forge.py" >a/script'
	'echo "export V=bad" >first' 'echo "export MAKEFLAGS=bad" >first' 'echo "echo bad >/tmp/left" >first' 'echo "echo bad >b/data" >first'
	'echo "umask 77" >first' 'echo "python3 a/serve.py" >first'
)
if [ "${CASE:-}" = cgo ]; then
	mkdir c; echo '#define W 1' >h/w.h
	archive='echo "int linked(void) { return $value; }" | gcc -xc -c -o /tmp/v.o - && ar rcD h/libv.a /tmp/v.o'
	value=1; eval "${archive//\/tmp/$T}"
	printf 'package c\n\n// #cgo LDFLAGS: ${SRCDIR}/../h/libv.a\n// #include "../h/w.h"\n// int linked(void);\nimport "C"\n\nvar V = int(C.linked()) * C.W\n' >c/c.go
	printf 'package c\n\nimport "testing"\n\nfunc TestV(t *testing.T) { if V != 1 { t.Fatal(V) } }\n' >c/c_test.go
	flags=-vet=off # or each cold check would vet the standard library
	series=('echo "#define W 2" >h/w.h' "value=2; $archive" 'echo "// $n" >>h/w.h')
fi
cd ..; must by import p
must by tenant set t --check-setup "go test -run '^\$' ./..."
RANDOM=${SEED:-1} n=0 landed=0 repeated=0 together=0
check() { must by tenant set t --required-check "$1"; }
try() { # CHANGE FLAGS
	n=$((n + 1)); local change="n=$n; $1" cold first=
	[[ $1 != *first && $((RANDOM % 2)) = 0 ]] || first='. ./first; git diff --quiet HEAD~1; '
	check "$first/usr/local/go/bin/go test -count=1 -p 1 $flags ${2:-} ./... && exit 100; exit 101"
	cold=$(by run --json --tenant t -- sh -c "$change" 2>/dev/null | jq .exit_code)
	# A name of its own spares it the pause that follows a check which had to start again.
	check "${first}go test -p 1 $flags ${2:-} ./...$(printf "%${together}s")"
	by run --json --id "warm-$n" --tenant t -- sh -c "$change" >receipt 2>/dev/null
	by logs "warm-$n" >said 2>&1
	case $cold/$(jq -r '.outcome + " " + .reason' receipt) in
	100/committed*) landed=$((landed + 1)) ;;
	'101/aborted check_failed') ;;
	*) fail "after '$change', the cold check exited $cold, and the warm run got $(cat receipt said)" ;;
	esac
	! grep -q 'did not run' said || repeated=$((repeated + 1))
	! grep -q 'starts again' said || together=$((together + 1))
}
try 'echo 1 >notes'
try 'echo : 2 >first'
grep -Eq 'tests of (.) of \1 packages did not run' said || fail "a change that reaches no test ran some: $(cat said)"
while [ ${#series[@]} -gt 0 ]; do
	at=$((RANDOM % ${#series[@]})); IFS=% read -ra changes <<<"${series[at]}"
	series=("${series[@]:0:at}" "${series[@]:at+1}")
	for change in "${changes[@]}"; do try "$change"; done
done
if [ "${CASE:-}" != cgo ]; then
	try 'echo long >b/data' -short
	try 'echo 3 >notes'
	try 'echo : >b/data' -count=1
	! grep -q 'did not run' said || fail "-count=1 did not run every test: $(cat said)"
	[ $repeated -ge 15 ] && [ $together -ge 5 ] || fail "of $n runs, $repeated repeated a pass and $together started again"
fi
echo "ok: of $n runs, $landed landed, $repeated repeated a pass and $together started again"
