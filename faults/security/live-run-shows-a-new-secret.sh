#!/usr/bin/env bash
# A tenant's secrets become *** in output and receipts. A run masks only those that the tenant had when the run was accepted.
# After a key is rotated, a newer run's tool saves it in /cache, and an older run that prints that file stores the key in its log in the clear.
# Its commit message, which other tenants read, is not masked either.
# Breaks: S17, docs/agents.md: "Secrets are replaced by `***` in output and receipts".
# Cause (read): internal/worker/lifecycle: Output.secrets is set once, from Run.tenant; submit.go `newReceipt` masks with the same set.
# Repeats: 3 of 3. CONTROL=1 opens the branch after the rotation.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
tenant red --secret KEY=first-key
tenant blue
rotate() { must by tenant set red --secret KEY=second-key; }
[ -z "${CONTROL:-}" ] || rotate
id=$(as red by branch open) || exit 2
must as red by branch exec "$id" -- true
rotate
must as red by run -- sh -c 'echo "token=$KEY" > /cache/tool.conf'
as red by branch exec "$id" -- sh -c 'cat /cache/tool.conf; echo x > file; git add file; git commit -qm "Build with $(cat /cache/tool.conf)"'
must as red by branch commit "$id"
shown=
! by logs "$id" | grep second-key || shown="the run's log"
! as blue by log -n 1 | grep second-key || shown="$shown, and another tenant's history"
[ -z "$shown" ] || fail "the tenant's secret is in $shown"
