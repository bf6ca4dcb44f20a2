#!/bin/bash
# Changes that have been applied do not land again with their review branch, even as a squashed copy. After a revert they land once.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "ledger"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
land 'echo opened > ledger'
must by run --dry-run --id pay -- sh -c 'echo paid >> ledger'
must by export --git mirror --run pay
must git -C mirror checkout -f -b squashed run/pay~
must git -C mirror merge --squash run/pay
must git -C mirror commit --no-edit
land 'echo audited >> ledger'
must by apply pay --id first

paid() { [ "$(by cat ledger | grep -c paid)" = 1 ] || fail "$1, the ledger has: $(by cat ledger | xargs)"; }
for revision in run/pay squashed; do
	by import mirror --rev $revision
	paid "after importing $revision"
done
must by revert first
by import mirror --rev squashed
by apply pay
paid "after a revert, an import and an apply"
