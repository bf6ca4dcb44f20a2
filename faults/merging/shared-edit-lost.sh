#!/bin/bash
# A committed edit is in the file, unless a later commit took it out.
# Run R adds the scripts "lint" and "test" to package.json. Run A adds the same "lint", commits first, and is then reverted.
# R commits LAST. R's tenant has a required check, during which the revert lands.
# Should: R conflicts, or package.json has both scripts. Does: R commits with "merged: package.json", and "lint" is not there.
# CONTROL=1 has no check, and the same commits in the same order: "lint" is then there.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
. "$LIB/gate.sh"
up
base() { printf '{\n  "name": "x",\n  "scripts": {\n    "build": "tsc",\n    "start": "node .",\n    "watch": "tsc -w"\n  }\n}\n' | put package.json; }
base; suggested
lint='sed -i "/\"build\"/a \    \"lint\": \"eslint .\"," package.json'
test='sed -i "/\"start\"/a \    \"test\": \"jest\"," package.json'
bad=
judge() {
	case $2 in 6) echo "$1: conflict"; by branch close $id >/dev/null 2>&1; return;; 0) ;; *) cat commit.log; exit 2;; esac
	cat commit.log; by cat package.json
	by cat package.json | grep -q eslint || bad="$bad $1"
}

if [ -n "${CONTROL:-}" ]; then must by tenant set red; else must by tenant set red --required-check "$(gate)"; fi
id=$(by branch open --tenant red) || exit 2
must by branch exec $id -- sh -ec "$lint; $test" </dev/null
must by run --id a1 -- sh -ec "$lint"
[ -z "${CONTROL:-}" ] || must by revert a1
by branch commit $id >commit.log 2>&1 & committing=$!
if [ -z "${CONTROL:-}" ]; then
	await 60 at_gate
	must by revert a1
	kill -0 $committing || { echo "the revert came too late"; exit 2; }
	open_gate
fi
wait $committing; judge check $?
[ -z "$bad" ] || fail "the last commit added \"lint\", and it is not in the file"
