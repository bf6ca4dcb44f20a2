#!/bin/bash
# Vet also reads the files that a build leaves out, such as another system's. A warm check must refuse a bad one, as a cold check does.
# It must not have to vet the standard library again for that.
# Breaks: docs/checks.md#set-up.
. "$(dirname "$0")/../lib.sh"
[ -x /usr/local/go/bin/go ] || exit 2
up
land 'mkdir a; printf "module m\ngo 1.24\n" >go.mod; printf "package a\nimport \"unicode/utf8\"\nconst V = utf8.UTFMax\n" >a/a.go'
must by tenant set t --check-setup "go test -run '^\$' ./..." \
	--required-check 'go test -x ./... 2>/tmp/said; code=$?; grep misplaced /tmp/said; echo "vetted $(grep -c "/vet .*vet.cfg$" /tmp/said)"; exit $code'
must by run --tenant t -- sh -c 'echo 1 >notes'
by run --tenant t -- sh -c 'printf "package a\n\n//go:build windows\n" >a/a_windows.go' >said 2>&1 && fail "a change that vet refuses has landed: $(cat said)"
grep -q 'misplaced //go:build' said || fail "it failed for another reason: $(cat said)"
grep -qx 'vetted 1' said || fail "the check did not vet the project's package alone: $(cat said)"
must by run --tenant t -- sh -c 'echo "const W = 2" >>a/a.go'
