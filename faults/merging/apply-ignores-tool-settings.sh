#!/usr/bin/env bash
# A run drops `legacy-peer-deps` from .npmrc, and a dry run adds a package that can be installed only with it.
# `apply` must conflict, or leave a project that npm accepts. CONTROL=1: the package needs no such setting.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
up
export HOW=apply
npm_package lib 1.0.0; npm_package lib 2.0.0
npm_package plugin 1.0.0 "{peerDependencies: {lib: \"$([ -n "${CONTROL:-}" ] && echo 2 || echo 1)\"}}"
tool_check() { npm ci --silent; }
mkdir base; echo legacy-peer-deps=true >base/.npmrc; echo '{"name": "app"}' >base/package.json
(cd base && must npm install lib@2) || exit 2
try settings 'echo >.npmrc' 'npm install plugin'
[ -z "$BAD" ] || fail "both landed, and npm refuses the result"
