#!/usr/bin/env bash
# Agents that wait in `submit` keep their memory, and their checks need more. On a small worker no run may be killed for that,
# nor one whose agent and check fit only one after the other.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
. "$LIB/train.sh"
up; boxed 1024 worker-1
land 'mkdir src; echo first >src/base'
# holding MIB SCRIPT prints a command that runs a script while it holds some memory.
holding() { echo "python3 -c 'import os, time; held = b\"x\" * ($1 << 20); time.sleep(0.5); os.system(\"$2\")'"; }
lands() { [ "$(receipt "$1" | jq -r .outcome)" = committed ] || fail "$(by receipt "$1")"; }
must by tenant set red --required-check "cat src/* >/dev/null; $(holding 250 'sleep 0.5')"
for id in r{1..6}; do start $id red "echo 1 >src/$id; $(holding 150 'branchyard submit --mend')"; done
for id in r{1..6}; do lands $id; done

must by tenant set red --required-check "$(holding 600 'sleep 1')"
start large red "echo working; echo 1 >src/large; $(holding 400 'branchyard submit --mend')"
lands large
[ "$(grep -c ^working large.log)" = 1 ] || fail "the agent ran again: $(cat large.log)"
