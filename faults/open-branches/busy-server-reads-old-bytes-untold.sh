#!/usr/bin/env bash
# A server in an open branch keeps reading a file that it has open, and a commit loses that file and another. The server's first read of
# the old bytes comes while the conflict is on its way to the caller. The next commit must tell of it, and keep the other file's repair.
#   idle    the server reads only once the caller has heard
#   moved   the branch moves to another worker before its repair
# Breaks, if it fails: docs/agents.md, "Nothing commits on an old file untold", and an open branch "loses only that write".
# Other cases: idle moved
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo old >source; echo 1 >count'
id=$(by branch open) || exit 2
in_branch() { must by branch exec "$id" -- sh -ec "$1" sh "${2:-}" </dev/null; }
server="import os
fd = os.open('source', os.O_RDONLY); open('/tmp/up', 'w').close()
while not os.path.exists('/tmp/go'):
    if '${CASE:-}' != 'idle': os.pread(fd, 9, 0)
with open('copy', 'wb') as copy: copy.write(os.pread(fd, 9, 0))
open('/tmp/done', 'w').close()"
# shellcheck disable=SC2016
add='echo $(($(cat count) + 1)) >count' start='python3 -Ic "$1" >/dev/null 2>&1 & until [ -e /tmp/up ]; do sleep 0.01; done'
in_branch "$add; $start" "$server"
land "echo new >source; $add"
by branch commit "$id" >said 2>&1
[ $? = 6 ] || { cat said; exit 2; }
if [ "${CASE:-}" = moved ]; then
	must by node stop "$(worker_of "$id")"
else
	in_branch 'touch /tmp/go; until [ -e /tmp/done ]; do sleep 0.01; done; grep -q old copy'
fi
in_branch "cat source; $add"
by branch commit "$id" >>said 2>&1
grep -q 'source before it changed has read its old bytes' said || { cat said; fail "nobody was told of the old bytes"; }
in_branch 'cat source count'
by branch commit "$id" >>said 2>&1 || { cat said; fail "the branch did not land"; }
[ "$(by cat count)" = 3 ] || { cat said; fail "the repair of the other file was dropped"; }
