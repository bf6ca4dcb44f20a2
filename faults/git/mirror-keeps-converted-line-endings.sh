#!/usr/bin/env bash
# An agent writes CRLF under `text`, which a mirror pushes as LF. Then a person removes the attribute.
# Should: both sides have the same bytes once `mirror --once` exits 0. Did: the host kept LF, and the workspace CRLF.
# Breaks: docs/git.md, "Mirroring a git host". CONTROL=1 gives the attribute to other files.
. "$(dirname "$0")/../lib.sh"
up
mirror() { must by mirror "$T/host" --branch main --once; }
must git init --bare host; must git clone host person
echo "${CONTROL:+other}*.txt text" >person/.gitattributes; commit person First; must git -C person push origin main
mirror
land 'printf "one\r\n" >a.txt'
mirror
must git -C person pull origin main
rm person/.gitattributes; commit person 'Convert nothing'; must git -C person push origin main
mirror
git -C host show main:a.txt >hosts && by cat a.txt >ours || exit 2
cmp -s hosts ours || fail "the host has$(od -An -c hosts | tr -s ' '), and the workspace$(od -An -c ours | tr -s ' ')"
