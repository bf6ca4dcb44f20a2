#!/bin/bash
# build.sh OUTPUT builds the scripted agent with one thread, for "branchyard bench --agent-program".
#
# Go starts three more threads for any program, and they cost an agent more than its script does. This one has a single
# goroutine, so it is built with a copy of the runtime that leaves them out. Garbage is still collected.
# journal/fewer-steps-for-a-run.md has the gain, which is the benchmark's alone.
set -euo pipefail
output=$(realpath -m "${1:?usage: build.sh OUTPUT}")
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

original=$(go env GOROOT)/src/runtime/proc.go
source=$(<"$original")

replace() {
	[[ $source == *"$1"* ]] || { echo "build.sh: this version of Go has no '$1' in runtime/proc.go" >&2; exit 1; }
	source=${source/"$1"/"$2"}
}
replace 'const haveSysmon = GOARCH != "wasm"' 'const haveSysmon = false'
replace $'\tgcenable()' 'memstats.enablegc = true' # without the background sweeper and scavenger
replace $'\tdefaultGOMAXPROCSInit()' ''            # it reads the cgroup's limit on CPU
replace $'\tdefaultGOMAXPROCSUpdateEnable()' ''
replace $'\tinitsig(false)' ''                     # it makes 114 system calls

printf '%s\n' "$source" >"$work/proc.go"
printf '{"Replace": {"%s": "%s"}}\n' "$original" "$work/proc.go" >"$work/overlay.json"
CGO_ENABLED=0 go build -trimpath -overlay "$work/overlay.json" -o "$work/agent" .
# A copy lies in larger pages of the kernel's cache than the linker's output does, and so costs less to map.
install "$work/agent" "$output"
