#!/bin/bash
# The operator imported the project under 0.4, and has upgraded every node. The manual says that `revert --all-of default` passes over
# the operator's imports. It undoes this one, and so deletes the whole project. With CASE=token, default's own token reverts it.
# Breaks: docs/tenants.md, "That tenant cannot see, kill or revert them, `--all-of default` ... pass over them"; CHANGELOG.md, which
#   makes no exception for earlier imports.
# Cause (read): worker/builtin/revert.go, versionsToRevert, and Job.ended go by Receipt.operators, which 0.4 never set on an import,
#   a revert or a change of policy.
# Repeats: 3 of 3 in each case. CONTROL=1 imports after the upgrade.
# Other cases: token
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
mkdir project; echo code >project/main.c
[ -n "${CONTROL:-}" ] || must "$OLD" import project --id seed
must "$OLD" down; must by up
[ -z "${CONTROL:-}" ] || must by import project --id seed
land 'echo mess >junk'
if [ "${CASE:-}" = token ]; then
	token=$(by tenant token default) || exit 2
	BRANCHYARD_TOKEN=$token by revert seed
else
	by revert --all-of default --since 1h
fi
by cat main.c || fail "the operator's import was reverted as default's work"
