#!/usr/bin/env bash
# A file that is moved to an ignored name is scratch if its old path has a file again. But when that file is another one of the workspace
# (`mv config config.bak; mv config.next config`), the ignored backup is committed, though `git add -A; git commit` in a clone would leave it out.
# Release 0.4 leaves it out.
# Breaks: S4; docs/agents.md#what-commits, "unless its old path has a file again"; journal/what-is-scratch.md, "A file that is moved to an
#   ignored name, while another regular file takes its old path, is still a backup".
# Cause: internal/worker/branch/lineage.go (read): supersedes ignores a path that is `taken` unless the heir `follows`, and move sets that only if
#   the file's whole old path begins its new one. It never does for a folder's backup. New in 6bbc6eff.
# Repeats: 3 of 3. CONTROL=1 copies the new folder into place.
. "$(dirname "$0")/../lib.sh"
up
land 'echo "*.bak" > .gitignore; mkdir config config.next; echo old > config/app.yml; echo new > config.next/app.yml'
put='mv config.next config'; [ -z "${CONTROL:-}" ] || put='cp -r config.next config; rm -r config.next'
land "mv config config.bak; $put"
[ "$(by cat config/app.yml)" = new ] || exit 2
! by cat config.bak/app.yml >/dev/null 2>&1 || fail "the ignored config.bak/ was committed"
