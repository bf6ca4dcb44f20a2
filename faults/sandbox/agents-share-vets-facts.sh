#!/usr/bin/env bash
# Agents share what vet has gathered about libraries. Go takes such facts for a clean report, so no run may get them for
# a package that it vets.
. "$(dirname "$0")/../lib.sh"

[ -x /usr/local/go/bin/go ] || exit 2
up; mkdir -p p/app p/own p/vendor/lib
printf 'module m\ngo 1.21\nrequire lib v1.0.0\n' >p/go.mod
printf '# lib v1.0.0\n## explicit\nlib\n' >p/vendor/modules.txt
for package in own vendor/lib; do printf 'package p\n\nfunc F(x int) { x = x }\n' >p/$package/p.go; done
printf 'package app\n\nimport (\n_ "lib"\n_ "m/own"\n)\n' >p/app/app.go
must by import p

must by run --dry-run -- go vet -p 1 ./app
land "go vet -x ./app 2>log"
[ "$(by cat log | grep -c '/vet .*vet\.cfg$')" = 2 ] || fail "vet did not run for just the two packages of the project: $(by cat log)"
for package in ./own ./... ./vendor/lib lib; do
	by run --dry-run -- go vet $package 2>&1 | grep self-assignment || fail "go vet $package reported nothing"
done
