#!/usr/bin/env bash
# `make` must build correctly while files are ahead of the clock, and a branch's own writes must be the newest.
# But a plain `touch` gives a file the worker's clock, while every other write follows the branch's clock, which runs ahead once a
# file has been rewritten a few times at the same size. So a stamp file that a rule has just touched is OLDER than the output that
# depends on it. `make` says that all is up to date, exits 0, and the run commits a stale output.
# Here one run after another sets a version number and calls make. Nothing runs at the same time, and nothing fails.
# Breaks: W5 ("own writes newest"), W6 ("`make` builds correctly"); docs/sandbox.md#file-times.
# Cause: internal/worker/sandbox/mount/attributes.go, SetAttr (read, and seen with stat): in.GetMTime() turns FATTR_MTIME_NOW into
#   time.Now(), and branch.FS.SetMtime keeps that as a time that the program chose. It does not go through filetime.View.Write.
# Repeats: 5 of 5. CONTROL=1 renews the stamp with `: >` in place of `touch`.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
renew='touch'; [ -z "${CONTROL:-}" ] || renew=': >'
mkdir p; echo 10 >p/version
printf 'banner: gen.stamp\n\tcat version.h > banner\ngen.stamp: version\n\tcat version > version.h\n\t%s gen.stamp\n' "$renew" >p/Makefile
must by import p
for n in $(seq 11 20); do
	land "echo $n > version; make"
	[ "$(by cat banner)" = "$n" ] || fail "make exited 0 and the run committed, but version is $n and banner is $(by cat banner)"
done
