#!/bin/bash
# Two runs conflict if one upgrades a package that the other starts to need; what merges passes the tool.
# In a Yarn workspace one run releases the member `lib` as 2.0.0, which yarn.lock does not record. Another makes `web` depend on
# lib@workspace:^1.0.0, and (as a run) also gives lib's package.json an entry point.
# Should: a conflict, as there is for package-lock.json. Does: both land, and Yarn cannot install the head. Needs Yarn 2 or later, as $YARN or `yarn`.
# CONTROL=1: lib becomes 1.1.0.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
YARN=${YARN:-yarn}; $YARN --version | grep -qv '^1\.' || exit 2
up
export YARN_ENABLE_TELEMETRY=0 YARN_ENABLE_NETWORK=0 YARN_GLOBAL_FOLDER=$T/yarn YARN_NODE_LINKER=node-modules YARN_ENABLE_IMMUTABLE_INSTALLS=0
mkdir -p base/lib base/web; echo '{"name": "app", "workspaces": ["lib", "web"]}' >base/package.json; : >base/yarn.lock
for p in lib web; do printf '{\n  "name": "%s",\n  "version": "1.0.0"\n}\n' $p >base/$p/package.json; done
(cd base; must $YARN install) || exit 2
tool_check() { $YARN install --immutable; }
release="sed -i s/1.0.0/$([ -z "${CONTROL:-}" ] && echo 2.0.0 || echo 1.1.0)/ lib/package.json && $YARN install"
use="$YARN workspace web add 'lib@workspace:^1.0.0'"
try "two runs" "$release" "npm pkg set --prefix lib main=index.js && $use"
HOW=apply try "a run and an apply" "$release" "$use"
[ -z "$BAD" ] || fail "Yarn refuses the merged workspace:$BAD"
