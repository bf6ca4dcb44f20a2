#!/usr/bin/env bash
# The files of an import share a time. So a hard link to one gave a path other content at the same time and size.
# Breaks: docs/sandbox.md, "Different content at a path has a different time".
# With CASE=twice the path is a link to one such file, and then to another. CONTROL=1 copies.
# Other cases: twice
. "$(dirname "$0")/../lib.sh"
up
mkdir files; for name in a b c; do echo $name >files/$name; done; touch -d 2020-01-01 files/*
must by import files
link='ln -f'; [ -z "${CONTROL:-}" ] || link='cp'
times=$(by run --dry-run -- sh -ec "${CASE:+$link c a;} stat -c %y a; $link b a; stat -c %y a" 2>/dev/null) || exit 2
[ "$(uniq <<<"$times" | wc -l)" = 2 ] || fail "a has other content, and the same time"
