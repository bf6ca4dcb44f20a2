#!/bin/bash
# New entries sort as the format's tool sorts them. One run gives a package a `bin`, and another adds its first dependency.
# Should: a package-lock.json that npm leaves alone. Does: `bin` comes before `dependencies`, and the next `npm install` rewrites the file.
# CONTROL=1: the first run sets `engines` instead. Needs npm.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v npm >/dev/null || exit 2
up
export npm_config_offline=true npm_config_cache=$T/npm npm_config_audit=false npm_config_update_notifier=false npm_config_package_lock_only=true
for p in aa bb; do mkdir -p $p/package; echo "{\"name\":\"$p\",\"version\":\"1.0.0\"}" >$p/package/package.json; tar czf $p.tgz -C $p package; done
mkdir base; echo '{"name": "app", "version": "1.0.0"}' | jq . >base/package.json; (cd base; must npm install -D ../aa.tgz) || exit 2
tool_check() { npm install; }
try "bin and dependencies" "npm pkg set $([ -z "${CONTROL:-}" ] && echo bin.app=cli.js || echo engines.node=20) && npm install" 'npm install ../bb.tgz'
[ -z "$BAD" ] || fail "npm rewrites the merged package-lock.json"
