#!/usr/bin/env bash
# `git grep` should print what git does. The stand-in ignores git's configuration, so with grep.patternType=extended it finds nothing for
# 'TODO|FIXME', and the required check `! git grep ...` passes a change that a fresh checkout refuses. grep.lineNumber, grep.fullName and
# core.quotePath (also for ls-files) are ignored too.
# Breaks: Q3 and S15. It is not among the differences in searchshim/README.md.
# Cause: internal/worker/sandbox/searchshim, Git (read): it is given the command's options, and reads no configuration file.
# Repeats: 3 of 3. CONTROL=1 gives the setting with -c.
. "$(dirname "$0")/../lib.sh"
up
land 'echo fine > a.c'
check='git config --global grep.patternType extended; ! git grep "TODO|FIXME"'
[ -z "${CONTROL:-}" ] || check='! git -c grep.patternType=extended grep "TODO|FIXME"'
must by tenant set default --required-check "$check"
land 'echo good >> a.c'
! by run -- sh -c 'echo FIXME >> a.c' || fail "the check passed a file with FIXME"
