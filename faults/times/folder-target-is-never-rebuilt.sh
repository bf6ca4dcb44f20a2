#!/usr/bin/env bash
# A committed folder is a target of make. A later commit changes its prerequisite, so the next run's make must fill it again.
# Cause (read): no commit says when a folder's names changed, so dirTime in internal/worker/branch/times.go shows it as newer than every commit.
# CONTROL=1 has a file in the folder as the target.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'site${CONTROL:+/page}: page\n\tmkdir -p site; cp page site; touch site\n' >Makefile; echo 1 >page; make"
land 'echo 22 >page'
land make
[ "$(by cat site/page)" = 22 ] || fail "make exited 0, and site/page is stale"
