#!/bin/bash
# Large imports pass out of the kept history while `log` is reading them. No commit may be listed twice.
# It is a race. CONTROL=1: all history is kept.
. "$(dirname "$0")/../lib.sh"
up
mkdir tree; (cd tree; seq 8000 | xargs touch)
land 'mkdir hot; touch hot/file'
for i in $(seq 20); do must by import tree --prefix "large/$i"; must by append hot/file line; done
for _ in 1 2 3 4; do
	(while [ ! -e stop ]; do by log --json | jq '.commits[].version' | sort | uniq -d; done >>twice) &
done
for kept in $(seq 38 -2 16); do [ -n "${CONTROL:-}" ] || must by retain "$kept"; sleep 1.2; done
touch stop; wait
[ ! -s twice ] || fail "version $(head -n 1 twice) was listed twice"
