#!/usr/bin/env bash
# Two changes that each pass pnpm must merge into a project that passes, or conflict. The catalog has an unused entry for `core`,
# which two dependencies need. One run removes one of those and the unused entry. Another starts to use the entry. Both land under
# the suggested policy, and a frozen install then fails, since package.json names an entry that is gone. Needs pnpm 9.5 or later.
# Breaks: M8; M10, "removing what the other starts needing"; M12.
# Cause (read): merge/project.go, Unlocked, takes the removal from pnpm-workspace.yaml as shown by the lockfile, because that edit
# cuts some path to the same package (`released`). But a cut clashes only with another cut, and not with a new user of the entry.
# Repeats: 2 of 2. CONTROL=1: the first run leaves the catalog alone.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v pnpm >/dev/null || exit 2
up
npm_package core 1.0.0; npm_package aa 1.0.0 '{dependencies: {core: "^1"}}'; npm_package old 1.0.0 '{dependencies: {core: "^1"}}'
mkdir base; printf 'packages:\n  - .\n\ncatalog:\n  aa: ^1.0.0\n  core: ^1.0.0\n' >base/pnpm-workspace.yaml
jq -n '{name: "app", dependencies: {aa: "catalog:", old: "^1.0.0"}}' >base/package.json
(cd base; must pnpm install) || exit 2
tool_check() { pnpm install --frozen-lockfile && pnpm install --resolution-only; }
tidy='pnpm remove old'; [ -n "${CONTROL:-}" ] || tidy="$tidy && sed -i /core:/d pnpm-workspace.yaml"
try "an entry's first user, and its removal" 'pnpm add core@catalog:' "$tidy"
[ -z "$BAD" ] || fail "both changes landed, and pnpm refuses the result"
