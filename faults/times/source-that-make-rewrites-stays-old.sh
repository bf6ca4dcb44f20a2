#!/usr/bin/env bash
# An agent's `make bump` rewrites VERSION, while a rival edits a and builds. After a refresh, make must put the new version in the output.
# The agent has read only NEWS. With CASE=looked it has run make first, and with CASE=read it has read the output. With CASE=rival the two change roles.
# With CASE=alone the rival edits nothing, and builds with `make -B`.
# So it does with CASE=built, where the agent runs make after the bump, and with CASE=later, where only a later run does.
# With CASE=together one make bumps and builds. So it does with CASE=again, after another make, and with CASE=landed, where only a later run builds again.
# With CASE=created a make has also created VERSION. Cause of that (read): it is then marked as an output.
# CONTROL=1 bumps by hand.
# Other cases: looked read rival alone built later together again landed created
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: a VERSION\n\t(date +%%N; cat a VERSION) >out\nbump:\n\techo 2 >VERSION\n' >Makefile; echo 1 >a; echo 1 >VERSION; echo 1 >NEWS; make"
ours='make bump' theirs='echo 2 >a; make' finish='branchyard refresh; make'
[ -z "${CONTROL:-}" ] || ours='echo 2 >VERSION'
case ${CASE:-} in
looked) ours="make; $ours" ;;
read) ours="cat out; $ours" ;;
alone) ours="make; $ours" theirs='make -B' ;;
built) ours="$ours; make" theirs='make -B' ;;
later) ours="make; $ours" theirs='make -B' finish='branchyard refresh' ;;
together) ours='make bump out' theirs='make -B' ;;
again) ours='make; make -j2 bump; make bump out' theirs='make -B' ;;
created) land 'rm VERSION' && land 'printf "first:\n\techo 1 >VERSION\n" | make -f -; make' && ours="make; $ours" theirs='make -B' ;;
landed) ours='make bump out' theirs='make -B' finish='branchyard refresh' ;;
rival) theirs=$ours ours='echo 2 >a; make' ;;
esac
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec "cat NEWS; $ours"
land "echo 2 >NEWS; $theirs"
must by branch exec "$branch" -- sh -ec "$finish"
must by branch commit "$branch"
[ "$finish" != 'branchyard refresh' ] || land make
[ "$(by cat out | tail -n +2)" = "$(by cat a; echo 2)" ] || fail "make exited 0, and out is '$(by cat out | tail -n +2 | xargs)'"
