#!/usr/bin/env bash
# "A chmod, a rename to a new path, a snapshot and a restore keep the order." They do within a run, but not through its commit. One commit
# edits a source and does not build. The next only makes the output executable, or with CASE=rename only moves the folder of outputs.
# The output is then newer than the source, so make keeps it for good.
# Breaks: docs/sandbox.md#file-times.
# Cause (read): internal/worker/branch/times.go, stampEffects, stores every PUT_FILE with the present time, and filetime.View orders files
#   by the version that last stored them, though their content is older.
# CONTROL=1 builds in the run that makes the chmod or the rename.
# Other cases: rename
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf '%%/out: src\n\tcat src >\$@\n' >Makefile; mkdir gen; echo old >src; make gen/out"
land 'echo newer >src'
if [ "${CASE:-}" = rename ]; then change='mv gen built' out=built/out; else change='chmod +x gen/out' out=gen/out; fi
if [ -z "${CONTROL:-}" ]; then
	land "$change"
	land "make $out"
else
	land "$change; make $out"
fi
[ "$(by cat $out)" = newer ] || fail "make exited 0, and $out is '$(by cat $out)'"
