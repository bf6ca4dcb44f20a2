#!/usr/bin/env bash
# Promised: G (exports). Nothing new under .git lands from a run, `import` skips .git, and `export --git` skips it. But the Import call takes such paths
# from any tenant, and a plain `export` writes them. So a tenant replaces .git/config in the checkout that the operator exports into,
# and the operator's next `git status` there runs the tenant's command (core.fsmonitor). Here it only creates a file in the scratch folder.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up; find_gateway; tenant red
must git init checkout; echo one >checkout/file; commit checkout first
python3 - <<'P'
import api, os
path = "git-config" if os.environ.get("CONTROL") else ".git/config"
config = "[core]\nfsmonitor = touch %s/ran\n" % os.getcwd()
print(str(api.Stream(open("red.token").read().strip(), "Import").send({"files": [{"path": path, "data": api.b64(config.encode())}], "last": True}).answers())[:120])
P
by export checkout; git -C checkout status --short
[ ! -e ran ] || fail "the tenant's command ran as the operator"
