#!/usr/bin/env bash
# An import should bring the revision's tags. After the usual order (merge, import, tag the release, import), the second import says that it
# landed but brings no tag, even with `--rev v1.1`. `git describe` in runs names the release before, until some later import has a new commit.
# Breaks: G11; docs/git.md#history, "brings ... the revision's commits and tags", "Each import adds to it".
# Cause: internal/cli/gitbridge/pack.go, pack (read): it returns when cut finds no new commit, before it looks at the tags.
# Repeats: 3 of 3. CONTROL=1 tags before the commit's first import.
. "$(dirname "$0")/../lib.sh"
up
must git init repo
echo 1 >repo/f; commit repo one; must git -C repo tag -am v1.0 v1.0
echo 2 >repo/f; commit repo two
[ -n "${CONTROL:-}" ] || must by import repo
must git -C repo tag -am v1.1 v1.1
must by import repo --rev v1.1
seen=$(by run --dry-run -- git describe --abbrev=0 2>/dev/null)
[ "$seen" = v1.1 ] || fail "after importing v1.1, git describe says '$seen'"
