#!/usr/bin/env bash
# A script sets files, and resets them, by importing a new folder each time. Should: with --overwrite each import lands whole,
# whoever has exported those files. Without it, one that would replace a file is refused. Nothing is skipped.
# Breaks: docs/commands.md, "Exported folders".
. "$(dirname "$0")/../lib.sh"
export XDG_STATE_HOME=$T/state
up
# put PREFIX A B [FLAG] gives the files a and b those contents, beside two that stay.
put() {
	folder=$(mktemp -dp .); echo "$2" >"$folder/a"; echo "$3" >"$folder/b"; echo c >"$folder/c"; echo d >"$folder/d"
	by import "$folder" --prefix "$1" "${@:4}" >said 2>&1
}
sets() { put "$@" --overwrite && [ "$(by cat "$1/a") $(by cat "$1/b")" = "$2 $3" ] || fail "$* did not land: $(cat said)"; }

sets plain 1 1; land 'echo run >plain/a'; sets plain 1 1
must by export elsewhere --path plain/c
land 'echo run >plain/a'; sets plain 1 2; sets plain 2 2; sets plain 1 1
for user in state other; do
	sets $user 1 1
	XDG_STATE_HOME=$T/$user must by export "$user-export" --path $user
	sets $user 2 1; sets $user 3 1; sets $user 4 2
	! put $user 1 1 && grep -q 'give --overwrite' said && [ "$(by cat $user/a)" = 4 ] || fail "going back was not refused: $(cat said)"
done
echo ok
