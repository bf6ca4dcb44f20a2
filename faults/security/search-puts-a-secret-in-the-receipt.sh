#!/usr/bin/env bash
# Secrets become *** in receipts unless the agent has encoded them. An agent makes sure that its key is in no file, with `grep -rF "$KEY"`.
# If that search conflicts, the receipt holds the whole key for ever, with a backslash before each . or +, as most tokens and base64 keys have.
# `rg -F` and `git grep -F` do the same. So does a tenant's `import -m`, whose message is not masked at all (gateway/ownrun.go `submit`).
# Breaks: S17, docs/agents.md: "Secrets are replaced by `***` in output and receipts".
# Cause (read): the sandbox's searches turn fixed text into a regular expression, internal/workspace/search `Name` shows that, and
# workspace/secrets `Of` knows only the plain and the Go-quoted form.
# Repeats: 3 of 3. CONTROL=1 has a key with no such character.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
land 'mkdir src; echo ok > src/a'
key=firsthalf.second+half; [ -z "${CONTROL:-}" ] || key=firsthalfsecondhalf
tenant red --secret "KEY=$key"
must as red by run --detach --id scan -- sh -c 'grep -rFl "$KEY" src || { echo clean; sleep 100; }; date > scanned'
for _ in $(seq 300); do by logs scan 2>/dev/null | grep -q clean && break; sleep 0.1; done
must as red by run -- sh -c 'echo "$KEY" > src/a'
must by receipt scan --wait
by receipt scan --json >receipt.json
[ "$(jq '.conflicts | length' receipt.json)" -gt 0 ] || exit 2
! grep -q firsthalf receipt.json || fail "the receipt shows the secret: $(jq -r '.conflicts[0].path' receipt.json)"
