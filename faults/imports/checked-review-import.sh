#!/bin/bash
# A review's file has a check, so a worker makes the import. The changes land, and only once, in either order with `apply`.
# Breaks: docs/git.md, "After the review, `apply` the run or import the branch. The changes land once".
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'seq 20 > ledger'
printf '[[merge]]\npath = "ledger"\nrule = "lines"\ncheck = "true"\n' >policy.toml
must by policy set policy.toml
once() { [ "$(by cat ledger | grep -c "$1")" = 1 ] || fail "$2, the ledger has: $(by cat ledger | xargs)"; }
review() {
	must by run --dry-run --id "$1" -- sed -i "1a $1" ledger
	must by export --git mirror --run "$1"
	land 'echo audited >> ledger'
}
review pay
by import mirror --rev run/pay
once pay "after an import"
by apply pay
once pay "after an import and an apply"
land 'sed -i /pay/d ledger' # now the run's change would merge again
by apply pay 2>&1 | grep already_done || fail "the apply was not told that the changes had landed"
if by cat ledger | grep pay; then fail "the apply landed the changes a second time"; fi
review bill
must by apply bill
by import mirror --rev run/bill
once bill "after an apply and an import"
land 'sed -i /bill/d ledger' # now the review's change would merge again
by import mirror --rev run/bill 2>&1 | grep already_done || fail "the import was not told that the changes had landed"
if by cat ledger | grep bill; then fail "the changes landed a second time"; fi
