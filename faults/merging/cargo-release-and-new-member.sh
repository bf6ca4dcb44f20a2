#!/bin/bash
# Two changes that each pass the tool merge into something that passes it, or conflict.
# One run raises `version` in [workspace.package], and locks. Another runs `cargo new`, whose crate inherits that version, and locks.
# Should: a conflict. Does: both land. Cargo.lock has the new member at the old version, and every `cargo --locked` fails. Needs cargo.
# CONTROL=1: the first run changes the licence instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v cargo >/dev/null || exit 2
up
crate unused 1.0.0
tool_check() { cargo metadata --locked --format-version 1 >/dev/null; }
mkdir base; printf '[workspace]\nresolver = "3"\nmembers = []\n\n[workspace.package]\nversion = "0.1.0"\nlicense = "MIT"\n' >base/Cargo.toml
(cd base; must cargo new --lib --vcs none engine; must cargo update -w) || exit 2
release="sed -i s/$([ -z "${CONTROL:-}" ] && echo 0.1.0/0.2.0 || echo MIT/ISC)/ Cargo.toml && cargo update -w"
new='cargo new --lib --vcs none parser && cargo update -w'
try "the release first" "$release" "$new"
try "the new crate first" "$new" "$release"
cat head/Cargo.lock
[ -z "$BAD" ] || fail "Cargo refuses the merged Cargo.lock:$BAD"
