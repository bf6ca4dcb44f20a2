#!/bin/bash
# A merged lockfile is consistent; what merges passes the tool, which does not change it.
# A pnpm workspace already locks `core` 1.0.0 and 2.0.0, for two members. One run adds core@1.0.0 to the member `web`. Another adds `plugin`
# to `web`; its peer `core` is then not there, so pnpm picks 2.0.0.
# Should: a conflict, or the plugin gets web's own `core`. Does: both land. After `pnpm install --frozen-lockfile`, web and its plugin load different
# copies of the peer (the "two Reacts" fault), which neither order of the two commands gives. Needs pnpm.
# CONTROL=1: the first run adds core@2.0.0.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v pnpm >/dev/null || exit 2
up
npm_package aa 1.0.0; npm_package core 1.0.0; npm_package core 2.0.0; npm_package plugin 1.0.0 '{peerDependencies: {core: ">=1"}}'
mkdir base; echo 'packages: [old, new, web]' >base/pnpm-workspace.yaml; echo '{"name": "app"}' | jq . >base/package.json
for p in old new web; do mkdir base/$p; echo "{\"name\": \"$p\"}" | jq . >base/$p/package.json; done
(cd base; must pnpm -F old add core@1.0.0; must pnpm -F new add core@2.0.0; must pnpm -F web add aa) || exit 2
tool_check() {
	pnpm install --silent --frozen-lockfile || return
	if [ -e web/node_modules/core ] && [ -e web/node_modules/plugin ]; then
		own=$(jq -r .version web/node_modules/core/package.json) peer=$(jq -r .version "$(realpath web/node_modules/plugin)/../core/package.json")
		echo "web loads core $own, and its plugin loads core $peer"; [ "$own" = "$peer" ] || return
	fi
	pnpm install --silent --resolution-only
}
first="pnpm -F web add core@$([ -z "${CONTROL:-}" ] && echo 1.0.0 || echo 2.0.0)" second='pnpm -F web add plugin'
for order in "$first && $second" "$second && $first"; do rm -rf serial; cp -a base serial; (cd serial; must eval "$order") || exit 2; must accepted serial; done
try "a peer and its user" "$first" "$second"
[ -z "$BAD" ] || fail "the merged pnpm-lock.yaml gives the plugin another copy of its peer"
