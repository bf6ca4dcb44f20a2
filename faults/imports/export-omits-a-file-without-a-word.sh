#!/bin/bash
# A run commits a file under `.Git/`, which the workspace holds like any other. `export DIR` may leave it out for safety, but must say so, as
# `export --git` does. It exits 0, and neither its text nor its JSON mentions the file.
# Breaks: `export --help` ("Write one snapshot's files into a folder"); C11 excepts only `.git`.
# Cause (read): client, exporter.receive, skips any path that is in `.git` once lowered, and ExportReport has no list of what was skipped.
# Repeats: 3 of 3. CONTROL=1 calls the folder `.Gif`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
folder=.Git
[ -z "${CONTROL:-}" ] || folder=.Gif
up
land "mkdir -p fixtures/$folder; echo data > fixtures/$folder/sample; echo 1 > other"
by cat "fixtures/$folder/sample" || exit 0

must by export copy
[ -e "copy/fixtures/$folder/sample" ] || grep -qF "$folder" "$T/must.log" || fail "a committed file is missing, and: $(cat "$T/must.log")"
