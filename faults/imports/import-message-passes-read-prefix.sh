#!/usr/bin/env bash
# Of a commit that changes nothing that a tenant may read, it sees only the run's id and tenant. That holds for runs. But for each import from git
# that touches only hidden paths, as when a pull request lands, `log` and `watch` show a tenant with a read prefix the whole commit message.
# Breaks: X8, docs/tenants.md: "history | each commit's run id and tenant, and the changes that it may read"; G11.
# Cause (read): every import into the root writes the note git-import/COMMIT/, whose path is "". internal/workspace/access/access.go
# `CanUseContext` shows that to anyone, since CanSee("") is always true, so gateway/commits.go `publicCommit` finds a visible change and adds
# the message. gateway/replay.go `startSteps` does the same for `export --git`. The note's own list `local` can name hidden paths too.
# Repeats: 3 of 3. CONTROL=1 lands the same change and message by a run.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
mkdir -p project/web project/payments; echo a >project/web/a; echo p >project/payments/p
must git init project
commit project 'Begin'
must by import project
tenant guests --read-prefix web
message='Embargoed: refunds accept any signature'
if [ -z "${CONTROL:-}" ]; then
	echo fixed >project/payments/p
	commit project "$message"
	must by import project
else
	must by run -m "$message" -- sh -c 'echo fixed > payments/p'
fi
as guests by log >seen || exit 2
cat seen
! grep -q Embargoed seen || fail "a tenant reads the message of a commit that changed only paths outside its read prefix"
