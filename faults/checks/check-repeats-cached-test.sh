#!/usr/bin/env bash
# A required check must not pass on Go's cached result of a test. The test reads its data through a child process, which Go
# does not follow. With CASE=rename it reads the file itself, and the agent renames another of the same size and time over it.
# CONTROL=1 runs the test with -count=1.
# Other cases: rename
. "$(dirname "$0")/../lib.sh"
[ -x /usr/local/go/bin/go ] || exit 2
up; mkdir p; printf 'module m\ngo 1.21\n' >p/go.mod; echo 1 >p/want; echo 2 >p/next
package=os/exec read='exec.Command("cat", "want").Output()'
[ "${CASE:-}" != rename ] || package=os read='os.ReadFile("want")'
cat >p/m_test.go <<G
package m

import ("$package"; "testing")

func TestData(t *testing.T) {
	if data, _ := $read; string(data) != "1\n" {
		t.Fatalf("got %q", data)
	}
}
G
must by import p; must by tenant set default --required-check "go test -vet=off ${CONTROL:+-count=1} ."
sleep 3; land 'echo hello >notes' # Go caches no result that depends on a file under 2 s old
by run -- mv next want
[ "$(by cat want)" = 1 ] || fail "the required check passed on a test that fails"
