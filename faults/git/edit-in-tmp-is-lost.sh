#!/usr/bin/env bash
# A run's only copy of an edit is in a work tree or a clone of the workspace under /tmp, /dev/shm or $HOME. It must end `nested_edit`,
# and keep the edit. A run that only experiments there lands.
# Breaks: docs/git.md, "Work trees and clones".
. "$(dirname "$0")/../lib.sh"
up
must git init p; mkdir p/d; echo one >p/a; echo two >p/d/b; echo /build/ >p/.gitignore; commit p first; must by import p
n=0
try() { n=$((n + 1)); by run --json --id run$n -- sh -ec "$1" >receipt 2>log; }
kept() { by diff "$1" >changes; grep -qx -- "$2" changes && ! grep -q 'tmp/\|home/\|shm/' changes || fail "$1 kept: $(cat changes)"; }
keeps() { try "$1"; grep -q nested_edit receipt || fail "$1: $(cat receipt log)"; kept run$n "$2"; }
lands() { try "$1" || fail "$1: $(cat receipt log)"; }

tree='git worktree add /tmp/x' clone='git clone . /tmp/x'
for make in "$clone" "$tree"; do
	keeps "$make; echo mended >/tmp/x/a" +mended
	keeps "$make; rm /tmp/x/d/b" -two
	keeps "$make; mv /tmp/x ~/y; echo new >~/y/d/c" +new
	keeps "$make; echo mended >/tmp/x/a; git -C /tmp/x commit -am Mend; echo done >notes" +mended
	keeps "${make/tmp/dev/shm}; echo mended >/dev/shm/x/a" +mended
	keeps "$make; echo mended >/tmp/x/a; branchyard refresh; branchyard submit" +mended
	keeps "$make; echo mended >/tmp/x/a; branchyard context put task finished" +mended
	lands "$make; echo failed >/tmp/x/test.log; branchyard context put verdict bad"
	snapshot=$(by run --dry-run -- sh -ec "{ $make; } >&2; echo mended >/tmp/x/a; branchyard snapshot --keep /tmp/x" 2>log)
	by run --json --from "$snapshot" -- true | grep -q nested_edit || fail "$make: a run from a snapshot lost its edit"
	lands "$make; cd /tmp/x; mkdir build; echo 1 >build/out; mkfifo pipe"
	lands "$make; echo mended >/tmp/x/a; rm -rf /tmp/x"
done
keeps "$clone; cd /tmp/x; git switch -c fix; echo mended >a; git commit -am Mend; git switch -" +mended
lands "$tree; git init /tmp/lib; cd /tmp/lib; touch l; git add l; git commit -m First; git clone . ../dep; echo patch >../dep/l"

must by branch open --id open; must by branch exec open -- sh -ec "$tree; echo mended >/tmp/x/a"
by branch commit open --json | grep -q nested_edit || fail "an open branch lost its edit"
kept open +mended

lands "$tree; truncate -s 3G /tmp/x/database; echo tried >notes"
by logs run$n 2>&1 | grep -q 'too much there' || fail "nothing told that the tree was not compared"
lands "$tree; echo probe >>/tmp/x/d/b; echo fixed >a"
by logs run$n 2>&1 | grep -q 'only in "/tmp/x"' || fail "nothing told of the experiment"
lands "$tree; echo try | tee /tmp/x/a /tmp/x/probe; git -C /tmp/x add .; git -C /tmp/x commit -m Try; echo better >a"
lands "$tree; echo merged >/tmp/x/a; git -C /tmp/x commit -am Mend; git merge x"
[ "$(by cat a) $(by cat d/b)" = "merged two" ] || fail "the wrong edits landed"
echo ok
