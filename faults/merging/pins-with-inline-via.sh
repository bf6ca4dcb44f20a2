#!/bin/bash
# Two runs conflict if one upgrades a package that the other starts to need in another way; what merges passes the tool.
# requirements.txt is made by pip-compile --annotation-style line, so a direct pin reads "lib==1.0  # via -r requirements.in, one". One run upgrades
# `lib` to 2.0. Another upgrades `one`, whose new version needs lib<2.
# Should: a conflict, as in the default style. Does: both land, and the pins at the head cannot be installed. Needs pip-tools.
# CONTROL=1 uses the default style.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v pip-compile >/dev/null || exit 2
up
export PIP_INDEX_URL=file://$T/index PIP_NO_CACHE_DIR=1 PIP_TOOLS_CACHE_DIR=$T/pip PIP_CONFIG_FILE=/dev/null PIP_FIND_LINKS=
wheel index lib 1.0; wheel index one 1.0 lib
compile() { pip-compile -q --no-header --no-emit-index-url --no-emit-find-links --strip-extras --annotation-style "$([ -z "${CONTROL:-}" ] && echo line || echo split)" requirements.in -o requirements.txt "$@"; }
tool_check() { pip-compile -q --strip-extras requirements.txt -o "$T/resolved.txt" 2>&1 | grep -m1 -i "cannot install" && return 1; compile; }
mkdir base; printf 'lib\none\n' >base/requirements.in; (cd base; must compile) || exit 2
wheel index lib 2.0; wheel index one 2.0 'lib<2'
try "two upgrades" 'compile -P lib' 'compile -P one'
cat head/requirements.txt
[ -z "$BAD" ] || fail "the merged pins contradict each other"
