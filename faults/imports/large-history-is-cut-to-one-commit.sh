#!/usr/bin/env bash
# An import should bring up to 256 MiB of commits, newest first. If fewer than 1,024 commits pass that, as after old binary assets, it brings just one,
# and says nothing. `git blame` in a run then gives every line to that commit.
# Breaks: G11; docs/git.md#history. (A lead under "bridge" in LEADS.md.)
# Cause: internal/cli/gitbridge/pack.go, cut (read): it tries 1 commit, then 1,024, and nothing between.
# Repeats: 3 of 3. CONTROL=1 has a small asset.
. "$(dirname "$0")/../lib.sh"
up
must git init repo; must git -C repo config core.compression 0
size=260M; [ -z "${CONTROL:-}" ] || size=1M
truncate -s $size repo/asset; commit repo asset; rm repo/asset
for i in 1 2 3 4 5; do echo $i >>repo/code; commit repo "line $i"; done
must by import repo
seen=$(by run --dry-run -- git blame -s code 2>/dev/null | cut -d' ' -f1 | sort -u | wc -l)
[ "$seen" = 5 ] || fail "blame knows $seen of the five newest commits, which are tiny"
