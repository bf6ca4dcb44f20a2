#!/usr/bin/env bash
# Another user imports an export that came through tar, and so has no note or mark. Should: it is refused, and nothing lands,
# unless it only adds files that the workspace has never had.
# Each step has a prefix of its own.
# Breaks: docs/commands.md, "Exported folders".
. "$(dirname "$0")/../lib.sh"
export XDG_STATE_HOME=$T/state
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
# refused PATH PREFIX [FLAG]: the import names that path, and changes nothing.
refused() {
	local before; before=$(by head)
	! import "${@:2}" && [ "$(by head)" = "$before" ] || fail "$2 was imported: $(cat said)"
	says "lost $1"; says 'no record.*--overwrite'
}

copy twice; land 'echo 1 >twice/a'; land 'echo 2 >twice/a'; echo mine >twice/b
refused twice/a twice; says 'lost twice/b'
import twice --overwrite; has twice/a a; has twice/b mine

copy deleted; land 'rm deleted/a'; echo mine >deleted/e; refused deleted/a deleted
copy added; land 'echo new >added/e'; refused added/e added --delete
copy few; land 'echo theirs >few/a'; rm few/[bcd]; refused few/a few
copy outer/inner; land 'rm -r outer/inner; touch outer/stays'; refused outer/inner/a outer
copy colleague; cp -r source other; echo theirs >other/a; must by import other --prefix colleague --overwrite; refused colleague/a colleague

copy new; land 'mkdir new/was; touch new/was/gone'; land 'rm -r new/was'; mkdir new/was new/deep; echo 1 | tee new/e new/was/e new/deep/e
import new; has new/e 1; has new/was/e 1; has new/deep/e 1

for n in $(seq 1100); do echo old >source/wide$n; done
copy wide; land 'sed -i s/old/new/ wide/wide*'; rm source/wide*; refused wide/wide999 wide

cp -r source own
for text in a 1 2 1 a; do
	echo $text >own/a; import own; has own/a $text
	! grep -q ^skipped said || fail "a folder's own imports were remarked on: $(cat said)"
done

# A file system with no extended attributes has the mark in a file.
mkdir plain
# shellcheck disable=SC2016 # for the inner shell
unshare -m sh -ec 'mount -t ramfs ramfs plain; export XDG_STATE_HOME=$PWD/first
	"$BY" export plain --path own; echo 3 >plain/a; "$BY" import plain --prefix own --delete
	"$BY" run --id bad -- sh -c "echo bad >own/b"; XDG_STATE_HOME=$PWD/second "$BY" export plain --path own; "$BY" revert bad
	! "$BY" import plain --prefix own' >said 2>&1 || fail "with no extended attributes: $(cat said)"
has own/a 3; has own/b b; [ "$(by ls own | xargs)" = "a b c d" ] || fail "the mark was imported"

copy restarted; land 'rm restarted/a'; must by down; must by up; refused restarted/a restarted

copy confined; land 'echo theirs >confined/a'
must by tenant set confined --read-prefix confined --write-prefix confined
BRANCHYARD_TOKEN=$(by tenant token confined) refused confined/a confined

copy freed; land 'rm freed/a'; version=$(by log --json --limit 1 | jq -r '[.. | .version? // empty][0]')
must by retain 1
is_gone() { land 'date +%N >tick'; ! by cat freed/b --at "$version"; }
await 120 is_gone
refused freed/a freed

copy restored; land 'rm restored/a'
echo lost >own/c; must by import own --prefix later; must by backup later; echo again >own/c; must by import own --prefix later
BRANCHYARD_DIR=$T/cluster2; up; must by restore later
refused restored/a restored
! by import own --prefix later >said 2>&1 || has later/c again
echo ok
