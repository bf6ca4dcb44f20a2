#!/usr/bin/env bash
# The imported history stays whole when its packs are joined again and again, from clones that lack each other's commits, and through a
# rule's check. Once it is removed and another takes its place, a live run and a snapshot keep their stash and see none of it.
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "list"\nrule = "lines"\ncheck = "true"\n' >policy.toml; must by policy set policy.toml
must git init repo; echo hunter2 >repo/password; echo 0 >repo/list; commit repo start; must git -C repo tag -am one v1
rm repo/password; commit repo tidy; must by import repo
for i in $(seq 32); do
	must git clone repo job; echo "$i" >"job/file$i"; GIT_AUTHOR_NAME=Ann commit job "request $i"; must by import job; rm -rf job
done
echo 1 >>repo/list; GIT_AUTHOR_NAME=Ann commit repo checked; must by import repo
[ "$(by run --dry-run -- git log -p --author=Ann | grep -c ^commit)" = 33 ] || fail "some imported commits are gone"

id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec 'git branch old HEAD~3; echo mine >>file1; git commit -qam mine; echo stashed >>file2; git stash'
snapshot=$(by branch snapshot "$id") || exit 2
idle=$(by branch open) || exit 2
must by import repo --no-history
must git clone --depth 1 "file://$T/repo" clean; must by import clean
must by branch exec "$idle" -- git log -p
! grep hunter2 "$T/must.log" || fail "a run that first uses git after the removal sees the history"
must by branch refresh "$id"
look='git log --all -p; git stash pop; git status; git log -1 --format=%s; cat file2'
by branch exec "$id" -- sh -ec "$look" >live || fail "git fails in the live run"
by run --dry-run --from "$snapshot" -- sh -ec "$look" >restored || fail "git fails in a run from the snapshot"
for seen in live restored; do
	! grep hunter2 $seen || fail "the $seen run sees the removed history"
	grep -qx mine $seen && grep -qx stashed $seen || fail "the $seen run lost its commit or its stash"
done
