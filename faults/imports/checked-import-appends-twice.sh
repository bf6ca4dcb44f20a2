#!/usr/bin/env bash
# After a folder import the workspace has the folder's files; one with --id that meets another commit aborts and names the path.
# But if any file in it needs a rule's check, its other files are merged with what landed meanwhile. So when one folder is imported
# twice at once, as by a job that is started again, both commit, and the folder's new changelog item is there twice.
# A reservation only fixes the order of the race.
# Breaks: C9, "keeps bytes"; C10; G10; docs/api.md, "If another commit changes an imported path meanwhile, the import ends aborted".
# Cause (read): gateway/importcheck.go, encode, drops each file's `merge` flag, and worker/builtin/import.go, applyImport, lands
# all of them through Transplant, which merges under the rule.
# Repeats: 3 of 3. CONTROL=1 leaves the check out of the policy.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
mkdir app; printf 'module app\n\nrequire (\n\texample.com/a v1.0.0\n)\n' >app/go.mod; printf '## Unreleased\n\n- First\n' >app/CHANGELOG.md
must by import app
printf '[[merge]]\npath = "CHANGELOG.md"\nrule = "changelog"\n[[merge]]\npath = "go.mod"\nrule = "keys"\n' >policy.toml
[ -n "${CONTROL:-}" ] || echo 'check = "grep -q module go.mod"' >>policy.toml
must by policy set policy.toml
sed -i s/v1.0.0/v1.1.0/ app/go.mod; echo '- Upgrade a' >>app/CHANGELOG.md
hold go.mod
by import app --id one >one.log 2>&1 & one=$!
by import app --id two >two.log 2>&1 & two=$!
both_wait() { [ "$(by reservations | grep -cE '^(one|two) ')" = 2 ]; }
await 60 both_wait
by branch close "$HOLDER" >/dev/null 2>&1
wait $one $two; cat one.log two.log
must by export out
diff -r app out || fail "only this folder was imported, and the workspace has something else"
