#!/usr/bin/env bash
# An import judges a project as a whole. One that gives the member `core` version 2.0.0 must conflict with a run that adds a member
# which needs core ^1.0.0. It does if that run landed before it began, and not if the run lands while it is under way.
# A new .npmrc or lockfile should be missed in the same way. A reservation only fixes the order of the race.
# Breaks: M12; B10.
# Cause (read): gitbridge/projects.go, judgeProjects, makes the import depend on the project's files that exist, and not on there
# being no others.
# Repeats: 3 of 3. CONTROL=1 lands the run first.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
must git init repo; mkdir -p repo/packages/core; echo old >repo/code
echo '{"name": "top", "workspaces": ["packages/*"]}' >repo/package.json
echo '{"name": "core", "version": "1.0.0"}' >repo/packages/core/package.json
commit repo one; must by import repo
sed -i s/1.0.0/2.0.0/ repo/packages/core/package.json; echo new >repo/code; commit repo two
add_member() { land 'mkdir packages/web; echo "{\"name\": \"web\", \"dependencies\": {\"core\": \"^1.0.0\"}}" >packages/web/package.json'; }
if [ -n "${CONTROL:-}" ]; then
	add_member; by import repo
else
	hold code
	by import repo & importer=$!
	await 60 someone_waits
	add_member
	by branch close "$HOLDER" >/dev/null 2>&1
	wait $importer
fi
by cat packages/core/package.json | grep -q 1.0.0 || fail "both landed: web needs core 1, and the workspace has core 2"
