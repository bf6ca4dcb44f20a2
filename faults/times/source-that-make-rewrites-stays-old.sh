#!/usr/bin/env bash
# An agent's `make bump` rewrites VERSION, while a rival edits a and builds. After a refresh, make must put the new version in the output.
# The agent has read only NEWS. With CASE=looked it has run make first, and with CASE=read it has read the output. With CASE=rival the two change roles.
# With CASE=alone the rival edits nothing, and builds with `make -B`.
# Cause of that (read): a file that only make wrote is an output, and times_arrival.go in internal/worker/branch shows a branch's outputs before its rivals'.
# CONTROL=1 bumps by hand.
# Other cases: looked read rival alone
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: a VERSION\n\t(date +%%N; cat a VERSION) >out\nbump:\n\techo 2 >VERSION\n' >Makefile; echo 1 >a; echo 1 >VERSION; echo 1 >NEWS; make"
ours='make bump' theirs='echo 2 >a; make'
[ -z "${CONTROL:-}" ] || ours='echo 2 >VERSION'
case ${CASE:-} in
looked) ours="make; $ours" ;;
read) ours="cat out; $ours" ;;
alone) ours="make; $ours" theirs='make -B' ;;
rival) theirs=$ours ours='echo 2 >a; make' ;;
esac
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec "cat NEWS; $ours"
land "echo 2 >NEWS; $theirs"
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
[ "$(by cat out | tail -n +2)" = "$(by cat a; echo 2)" ] || fail "make exited 0, and out is '$(by cat out | tail -n +2 | xargs)'"
