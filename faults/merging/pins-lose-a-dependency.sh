#!/bin/bash
# A merged lockfile is consistent; two runs conflict if one removes a package that the other starts to need.
# In a compiled requirements.txt, one run upgrades `one`, which stops asking for lib[more], so the pin of `extra` goes. Another upgrades
# `two`, which starts to ask for lib[more]; `extra` is pinned already, "via lib", so nothing of it changes.
# Should: a conflict. Does: both land, and the head does not pin `extra`, which `two` needs. Needs uv.
# CONTROL=1: the new `two` does not ask for the extra.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v uv >/dev/null || exit 2
up
export UV_DEFAULT_INDEX=$T/index UV_CACHE_DIR=$T/uv UV_PYTHON_DOWNLOADS=never
wheel index extra 1.0; wheel index lib 1.0 "extra; extra == 'more'"
wheel index one 1.0 'lib[more]'; wheel index two 1.0 lib
compile() { uv pip compile -q --no-header requirements.in -o requirements.txt "$@"; }
tool_check() { compile; }
mkdir base; printf 'one\ntwo\n' >base/requirements.in; (cd base; must compile) || exit 2
wheel index one 2.0 lib; wheel index two 2.0 "$([ -z "${CONTROL:-}" ] && echo 'lib[more]' || echo lib)"
try "two upgrades" 'compile -P one' 'compile -P two'
[ -z "$BAD" ] || fail "the merged requirements.txt lacks a package that it needs"
