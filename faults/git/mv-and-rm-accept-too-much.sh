#!/usr/bin/env bash
# A git command in a run does what git does. Git refuses each of these commands and changes nothing, so an ignored
# file neither lands nor replaces a tracked one. CONTROL=1: commands that git accepts.
# Other cases: folder itself twice
. "$(dirname "$0")/../lib.sh"
up
start='printf ".env\nout/\n" >.gitignore; mkdir dir; echo kept | tee config old dir/file'
must git init repo; (cd repo && must sh -ec "$start") || exit 2; commit repo start; must by import repo
case ${CASE:-} in
'') command='git mv -f .env config' ;;
folder) command='git mv out dist' ;;
itself) command='git mv -f config config' ;;
twice) command='git rm -q old; git rm -q old config' ;;
esac
[ -z "${CONTROL:-}" ] || command='rm old; git rm -q old; git mv -k .env config dir; cd dir; git mv ../dir ../lib; cd ..'
work="echo secret >.env; mkdir out; echo built >out/a; $command; echo exit \$?; grep -r --exclude-dir=.git . . | sort"
want=$(cd repo && sh -c "$work")
got=$(by run -- sh -c "$work") || exit 2
[ "$got" = "$want" ] || fail "it gave $(xargs <<<"$got"), where git gives $(xargs <<<"$want")"
