#!/bin/bash
# `append` keeps what was added in commit order; a revert needs the file as the commit left it, or an undoing that merges.
# A run empties a log (or cuts its last lines) by mistake, another appends to it, and the operator reverts the first.
# Should: the old lines come back where they were, before the new one; or the revert is refused.
# Does: commits the old lines, header and all, AFTER the new one.
# CONTROL=1 has the mistaken run leave a comment in the file, and the lines then come back in order.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
rule ledger.csv append
printf 'seq,amount\n1,10\n2,20\n' | put ledger.csv
mistake=': > ledger.csv'; [ -z "${CONTROL:-}" ] || mistake='echo "# emptied" > ledger.csv'
must by run --id mistake -- sh -ec "$mistake"
must by append ledger.csv 3,30
by revert mistake || { echo refused; exit 0; }
by cat ledger.csv
[ "$(by cat ledger.csv)" = "$(printf 'seq,amount\n1,10\n2,20\n3,30')" ] || fail "the revert put the old lines after the newer one"
