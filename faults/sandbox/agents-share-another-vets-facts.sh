#!/usr/bin/env bash
# A project's -vettool takes its settings from a file. A dry run that changes them must not change what the tool tells a later run.
# With `flags`, GOFLAGS names a program that starts vet. Breaks: docs/sandbox.md#go. CONTROL=1 leaves out the dry run.
# Other cases: flags
# shellcheck disable=SC2016 # for the sandbox's shell
. "$(dirname "$0")/../lib.sh"

[ -x /usr/local/go/bin/go ] || exit 2
up; mkdir -p p/app p/vendor/lib
printf 'module m\ngo 1.24\nrequire lib v1.0.0\n' >p/go.mod
printf '# lib v1.0.0\n## explicit; go 1.24\nlib\n' >p/vendor/modules.txt
printf 'package lib\n\nfunc Logf(f string, a ...any) {}\n\nfunc Say(f string, a ...any) { Logf(f, a...) }\n' >p/vendor/lib/p.go
printf 'package app\n\nimport "lib"\n\nfunc F() { lib.Say("%%d", "x") }\n' >p/app/app.go
printf '#!/bin/sh\nexec go tool vet -printf.funcs=$(cat /workspace/printers) "$@"\n' >p/lint
printf '#!/bin/sh\ncase $* in */vet\\ *vet.cfg) shift; exec /workspace/lint "$@"; esac\nexec "$@"\n' >p/start
chmod +x p/lint p/start; echo Logf >p/printers
must by import p

vet='go vet -vettool=/workspace/lint ./app'
[ "${CASE:-}" != flags ] || vet='GOFLAGS=-toolexec=/workspace/start go vet ./app'
[ -n "${CONTROL:-}" ] || must by run --dry-run -- sh -c "echo Other >printers; $vet"
land "$vet 2>report || true"
by cat report | grep 'wrong type' || fail "the report that landed lacks the finding: $(by cat report)"
