#!/usr/bin/env bash
# A command of an open branch is looked for on the PATH that it gets, as a run's is. But if the tenant's secrets set PATH, it is not found.
# Release 0.4 passes this script.
# Breaks: docs/tenants.md, "each command of an open branch gets the current secrets".
# Cause (read): internal/worker/sandbox/supervisor/supervisor.go `start` searches the supervisor's own PATH, which no longer has the secrets.
# Repeats: 3 of 3. CONTROL=1 sets PATH with --env.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir tools; printf "#!/bin/sh\necho hello\n" >tools/greet; chmod +x tools/greet'
variable=PATH=/workspace/tools:/usr/bin:/bin
[ -n "${CONTROL:-}" ] || must by tenant set default --secret $variable
id=$(by branch open ${CONTROL:+--env $variable}) || exit 2
[ "$(by branch exec "$id" -- greet)" = hello ] || fail "the command was not found on its PATH"
