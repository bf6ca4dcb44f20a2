#!/usr/bin/env bash
# `branchyard diff | git apply` should work in an exported repository, binary files included. In a SHA-256 one git refuses the whole patch.
# Breaks: G15. (A lead under "bridge" in LEADS.md.)
# Cause: internal/workspace/patch, blobID (from the lead): binary patches always carry SHA-1 ids.
# Repeats: 3 of 3. CONTROL=1 uses SHA-1.
. "$(dirname "$0")/../lib.sh"
up
format=sha256; [ -z "${CONTROL:-}" ] || format=sha1
must git init --object-format=$format -b branchyard mirror
land 'printf "a\0" > icon'; must by export --git mirror
must by run --dry-run --id fix -- sh -c 'printf "b\0" > icon'
by diff fix | git -C mirror apply || fail "git apply refuses the patch"
