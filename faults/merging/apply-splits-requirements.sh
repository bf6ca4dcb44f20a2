#!/bin/bash
# `apply` judges a project as a whole; any two different changes to plain requirements conflict; what merges passes the tool.
# A project has requirements.txt, and a requirements-dev.txt that builds on it. A run adds `one` (which needs lib<2) to the first.
# A dry run adds `two` (which needs lib>=2) to the second, and is applied. This is tried with plain files, and with compiled ones.
# Should: a conflict, as when both change one file. Does: both land, and the head cannot be installed. Needs uv.
# CONTROL=1: `two` does not need lib.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v uv >/dev/null || exit 2
up
export UV_DEFAULT_INDEX=$T/index UV_CACHE_DIR=$T/uv UV_PYTHON_DOWNLOADS=never HOW=apply
wheel index aa 1.0; wheel index bb 1.0; wheel index lib 1.0; wheel index lib 2.0
wheel index one 1.0 'lib<2'; wheel index two 1.0 $([ -n "${CONTROL:-}" ] || echo 'lib>=2')
tool_check() { uv pip compile -q requirements.txt requirements-dev.txt >/dev/null; }
mkdir base; echo aa==1.0 >base/requirements.txt; printf -- '-r requirements.txt\nbb==1.0\n' >base/requirements-dev.txt
try plain 'echo one==1.0 >>requirements.txt' 'echo two==1.0 >>requirements-dev.txt'
compile() { for f in requirements requirements-dev; do uv pip compile -q --no-header $f.in -o $f.txt || return; done; }
rm base/*; echo aa >base/requirements.in; printf -- '-c requirements.txt\nbb\n' >base/requirements-dev.in; (cd base; must compile) || exit 2
try compiled 'echo one >>requirements.in && compile' 'echo two >>requirements-dev.in && compile'
[ -z "$BAD" ] || fail "the applied requirements cannot be installed together:$BAD"
