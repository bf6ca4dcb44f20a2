#!/bin/bash
# Two runs conflict if each drops a need that leads to one package, and keeps the package for the sake of the other need.
# With Yarn 1, one run does `yarn remove lib`, which leaves yarn.lock alone, since `user` needs lib too. Another upgrades `user`, which stops
# needing lib, and adds a package.
# Should: a conflict. Does: both land. yarn.lock keeps lib for nobody, and the next `yarn` rewrites it. Needs Yarn 1.
# CONTROL=1: the new `user` still needs lib.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
yarn --version | grep -q '^1\.' || exit 2
up
needs='{dependencies: {lib: "^1.0.0"}}'
for p in aa lib zz; do npm_package $p 1.0.0; done; npm_package user 1.0.0 "$needs"
mkdir base; echo '{"name": "app", "private": true}' >base/package.json; (cd base; must yarn add aa lib user) || exit 2
npm_package user 1.1.0 "$([ -z "${CONTROL:-}" ] && echo '{}' || echo "$needs")"
tool_check() { yarn --silent install; }
try "a removal and an upgrade" 'yarn remove lib' 'yarn upgrade user && yarn add zz'
[ -z "$BAD" ] || fail "Yarn rewrites the merged yarn.lock"
