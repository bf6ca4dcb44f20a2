#!/usr/bin/env bash
# Twenty runs add one to a number in a file, and each also reads a second file. None may wait for the clock to commit.
# CONTROL=1 leaves the second read out.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
up; land 'echo 1000 >n; echo hi >README'
look='cat README;'; [ -z "${CONTROL:-}" ] || look=
began=$SECONDS
for _ in $(seq 20); do by run -- sh -c "$look"' n=$(cat n); echo $((n + 1)) >n' >/dev/null 2>&1 & done; wait
[ "$(by cat n)" = 1020 ] || fail "the number is $(by cat n)"
[ $((SECONDS - began)) -le 5 ] || fail "20 commits took $((SECONDS - began)) s"
