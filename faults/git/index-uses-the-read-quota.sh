#!/usr/bin/env bash
# A program should be able to load git's index in a workspace with more files than a run may read. It cannot: each file counts
# toward the quota. Cargo loads the index for a crate with a build script. CONTROL=1 only finds the index.
. "$(dirname "$0")/../lib.sh"
up; land 'mkdir dir; seq -f dir/%g 200 | xargs touch'
must by tenant set frugal --max-reads 100
look='cat .git/index >/dev/null'
[ -z "${CONTROL:-}" ] || look='test -e .git/index'
by run --tenant frugal -- sh -ec "$look; echo 1 >built" >receipt 2>&1 && exit 0
cat receipt; must grep read_quota receipt
fail "loading the index used up the quota of reads"
