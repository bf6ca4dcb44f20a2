#!/usr/bin/env bash
# Another user imports an export that came through tar, and so has no note or mark. Should: no commit is undone untold.
# Each step has a prefix of its own.
# Breaks: docs/commands.md, "Exported folders".
. "$(dirname "$0")/../lib.sh"
up
mkdir source; for name in a b c d; do echo $name >source/$name; done
# copy PREFIX gives the workspace those files there, and makes a copy of their export under the same name.
copy() {
	must by import source --prefix "$1"
	XDG_STATE_HOME=$T/first must by export "exported-$1" --path "$1"
	mkdir -p "$1"; tar -cC "$(dirname "$(find "exported-$1" -name a)")" . | tar -xC "$1"
}
import() { XDG_STATE_HOME=$T/second by import "$1" --prefix "$@" >said 2>&1; }
has() { [ "$(by cat "$1" 2>/dev/null)" = "$2" ] || fail "$1 is not '$2' after: $(cat said)"; }
says() { grep -q -- "$1" said || fail "'$1' is not in: $(cat said)"; }

copy twice; land 'echo 1 >twice/a'; land 'echo 2 >twice/a'; echo mine >twice/b
import twice; has twice/a 2; has twice/b mine; says 'skipped a: .*--overwrite'
import twice --overwrite; has twice/a a

copy deleted; land 'rm deleted/a'; echo mine >deleted/b
import deleted; has deleted/a ''; has deleted/b mine

copy added; land 'echo new >added/e'; rm added/d
import added --delete; has added/e new; has added/d ''

copy busy; for n in $(seq 40); do land "echo $n >busy/a"; done; touch busy/new
import busy; has busy/a 40

for n in $(seq 40); do echo old >source/wide$n; done
copy wide; land 'echo new | tee wide/wide*'; echo mine >wide/b; rm source/wide*
import wide; has wide/wide9 new; has wide/b mine; says '40 skipped'

copy unedited; land 'echo theirs >unedited/a'
! import unedited || fail "going back was not refused"; has unedited/a theirs; says --overwrite

copy few; land 'echo theirs >few/a'; rm few/[bcd]
import few; has few/a a; says 'replaced a: '

copy both; land 'echo theirs | tee both/a both/b'; echo mine >both/b
! import both || fail "an edit overwrote a commit"; has both/a theirs; has both/b theirs; says --overwrite

copy only; land 'echo theirs >only/a'; echo mine >only/a
! import only || fail "an edit overwrote a commit that came after the copy"; has only/a theirs; says --overwrite

# Nothing shows whether this edit knew of the commit.
copy late; must by run --id rival -- sh -c 'echo theirs >late/a'; cp -r late later; rm -r late; mv later late; echo mine >late/a
import late; has late/a mine; says 'replaced a: .*rival'

copy outer/inner; XDG_STATE_HOME=$T/first must by export whole; land 'echo theirs >outer/inner/a'; rm -r outer; cp -r whole/outer .; echo mine >outer/inner/b
import outer; has outer/inner/a theirs; has outer/inner/b mine

copy colleague; cp -r source other; echo theirs >other/a; must by import other --prefix colleague
! import colleague || fail "an import was undone"; has colleague/a theirs; says --overwrite

cp -r source own
for text in a 1 2 1 a; do
	echo $text >own/a; import own; has own/a $text
	! grep -q '^\(skipped\|replaced\)' said || fail "a folder's own imports were remarked on: $(cat said)"
done

copy restarted; must by down; must by up; land 'echo theirs >restarted/a'; echo mine >restarted/b
import restarted; has restarted/a theirs; has restarted/b mine

copy confined; land 'echo theirs >confined/a'; echo mine >confined/b
must by tenant set confined --read-prefix confined --write-prefix confined
BRANCHYARD_TOKEN=$(by tenant token confined) import confined; has confined/a theirs; has confined/b mine

copy freed; land 'echo theirs >freed/a'; echo mine >freed/b; version=$(by log --json --limit 1 | jq -r '[.. | .version? // empty][0]')
must by retain 1
is_gone() { land 'date +%N >tick'; ! by cat freed/b --at "$version"; }
await 120 is_gone
import freed; [ "$(by cat freed/a)" = theirs ] || says 'replaced a: '

copy restored; land 'echo theirs >restored/a'; echo mine >restored/b; must by backup backup
BRANCHYARD_DIR=$T/cluster2; up; must by restore backup
import restored; [ "$(by cat restored/a)" = theirs ] || says 'replaced a: '
echo ok
