#!/usr/bin/env bash
# No agent's file may jam a mirror. A server that runs fsck refuses for good a history with a bad URL in .gitmodules. CONTROL=1: the URL is good.
. "$(dirname "$0")/../lib.sh"
url=-oOption; [ -z "${CONTROL:-}" ] || url=../other
up; must git init --bare server; must git -C server config receive.fsckObjects true
land "printf '[submodule \"a\"]\n\tpath = a\n\turl = $url\n' >.gitmodules; echo 1 >file"
must by export --git mirror
git -C mirror push -q ../server branchyard || fail "the server refuses the branch"
[ -z "${CONTROL:-}" ] || must git -C server cat-file -e branchyard:.gitmodules
# A clone has to verify that export before it adds to it.
must git clone -b branchyard server clone; land 'echo 2 >file'
by export --git clone || fail "a clone cannot go on from that export"
