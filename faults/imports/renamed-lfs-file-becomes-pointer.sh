#!/usr/bin/env bash
# An agent's LFS file is renamed in git, and that is imported. The workspace must keep its content. CONTROL=1: only its mode changes.
. "$(dirname "$0")/../lib.sh"
up; must git init repo; echo '*.bin filter=lfs -text' >repo/.gitattributes; commit repo start
must by import repo; land 'echo content >a.bin'; must by export --git repo
must git -C repo checkout -b change branchyard
name=b.bin
if [ -n "${CONTROL:-}" ]; then name=a.bin; must git -C repo update-index --chmod=+x a.bin; else must git -C repo mv a.bin b.bin; fi
must git -C repo commit -m change; must by import repo --rev change
[ "$(by cat $name)" = content ] || fail "the file now holds: $(by cat $name | head -n 1)"
must by export --git repo
[ "$(git -C repo rev-parse "branchyard:$name")" = "$(git -C repo rev-parse "change:$name")" ] || fail "it goes out otherwise than it came in"
