#!/usr/bin/env bash
# Imported outputs must be marked once make has built them again, though the kernel had their times and gave them to an earlier make.
# With CASE=parallel the make is recursive and parallel, with CASE=fresh it is the first to look, and with CASE=clean it has removed them.
# Other cases: parallel fresh clean
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
mkdir files
printf 'all: $(wildcard *.out)\nrecurse:\n\t$(MAKE) -j4\n%%.out: source\n\tcat source >$@\n' >files/Makefile
for name in source {1..40}.out; do echo 1 >"files/$name"; done
must by import files
case ${CASE:-} in
parallel) land 'ls -l; echo 22 >source; make recurse' ;;
fresh) land 'echo 22 >source; make' ;;
clean) land 'outputs=$(ls *.out); rm $outputs; echo 22 >source; make $outputs' ;;
*) land 'ls -l; make; echo 22 >source; make' ;;
esac
marked=$(by ls --json | jq -s '[.. | select(.built? == true)] | length')
[ "$marked" = 40 ] || fail "$marked files are marked, of 40 outputs"
