#!/bin/bash
# What a test or a script leaves behind must reach what follows it, though each package's tests may have a sandbox of their own.
# That includes a POSIX message queue, and changes to Go's modules. A script also finds Go's own files beside the `go` on its PATH.
# Breaks: docs/checks.md#go.
# Takes: 75 s
# shellcheck disable=SC2016 # for the sandbox's shell
. "$(dirname "$0")/../lib.sh"
[ -x /usr/local/go/bin/go ] || exit 2
up; mkdir -p p/{a,b,d}
printf 'module m\ngo 1.24\n' >p/go.mod; echo good >p/d/f
for name in a b; do
	cat >p/$name/${name}_test.go <<END
package $name

import ("os/exec"; "testing")

func TestScript(t *testing.T) {
	if out, err := exec.Command("sh", "-e", "script").CombinedOutput(); err != nil { t.Fatalf("%s", out) }
}
END
done
must by import p
must by tenant set t --check-setup "go test -run '^\$' ./..."
n=0 wrong=0 all='go test -p 1 ./...'
try() { # VERDICT CHECK SCRIPT_OF_A SCRIPT_OF_B
	n=$((n + 1))
	# A name of its own spares it the pause that follows a check which had to start again.
	must by tenant set t --required-check "$2$(printf "%${n}s")"
	by run --json --id "run-$n" --tenant t -- sh -c 'echo "$1" >a/script; echo "$2" >b/script; echo $3 >n' sh "$3" "$4" $n >receipt 2>/dev/null
	by logs "run-$n" >said 2>&1
	case $1/$(jq -r '.outcome + " " + .reason' receipt) in
	passes/committed* | 'fails/aborted check_failed') ;;
	*) wrong=$((wrong + 1)); echo "'$2' $1 with '$3' and '$4', but the run got $(jq -c '[.outcome, .reason]' receipt): $(cat said)" ;;
	esac
}
make='python3 -c "import ctypes, os; assert ctypes.CDLL(None).mq_open(b\"/q\", os.O_CREAT | os.O_EXCL, 0o600, None) >= 0"'
try fails "$all" "$make" "$make"
try fails "$make; $all" : "$make"
try passes 'test -d "$(dirname "$(readlink -f "$(command -v go)")")/../src"' : :
try passes 'bin=$(dirname "$(command -v go)"); "$bin/gofmt" -l a && GOROOT=$bin/.. go vet ./a' : :
try fails "$all" 'mkdir -p /cache/go-mod/m@v1; echo bad >/cache/go-mod/m@v1/f' '! test -e /cache/go-mod/m@v1/f'
try fails "$all" 'mkdir -p /cache/go-mod/cache/download; touch /cache/go-mod/cache/download/list' '! test -e /cache/go-mod/cache/download/list'
try passes "$all" 'go list ./... >/dev/null' :
! grep -q 'starts again' said || fail "a test that only ran go was taken to change its modules: $(cat said)"
try fails "$all || true; grep -q good d/f" 'echo bad >../d/f; false' :
try passes "$all || test -e /tmp/report" 'touch /tmp/report; false' :
try fails "$all" 'touch /tmp/report; false' :
! grep -q 'starts again' said || fail "a failure that settles the check was run twice: $(cat said)"
try fails "$all" 'chmod 500 ../d' 'test $(stat -c %a ../d) = 755'
try fails "chmod 500 d; $all" : 'test $(stat -c %a ../d) = 755'
try fails "$all" 'chmod 500 ~' 'touch ~/x; rm ~/x'
try fails "chmod 500 ~; $all" : 'touch ~/x; rm ~/x'
try fails "$all" 'ipcmk -M 100' '! ipcs -m | grep 0x'
try fails "ipcmk -Q; $all" : '! ipcs -q | grep 0x'
try passes "$all 3<d/f" : 'grep -q good <&3'
try passes 'taskset -c "$(grep -oP "Cpus_allowed_list:\s*\K\d+" /proc/self/status)" '"$all" : 'test $(nproc) = 1'
try passes "nice -n 40 $all" : 'test $(nice) = 19'
try passes 'go test ./a -v ./b' : false
try passes "$all" 'chmod 500 ../d; chmod 755 ../d' :
try passes ":; $all | cat" 'chmod 500 ../d; chmod 755 ../d' :
try passes ":; $all | cat" 'chmod 500 ../d; chmod 755 ../d' :
grep -q '2 of 2 packages did not run' said || fail "tests that left nothing ran again: $(cat said)"
[ $wrong = 0 ] || fail "$wrong of $n verdicts were wrong"
echo "ok: $n verdicts"
