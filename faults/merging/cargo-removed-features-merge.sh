#!/bin/bash
# Two runs conflict if each drops a need and keeps a package for the other's; changing a dependency's features conflicts with anything.
# app has `lib` as a dependency, and again as a dev-dependency with the feature "more", which `user` asks for too. One run does
# `cargo remove --dev lib`, which leaves Cargo.lock alone. Another does `cargo remove user`.
# Should: a conflict. Does: both land. Cargo.lock keeps the crate that only "more" turned on, and every `cargo --locked` fails. Needs cargo.
# CONTROL=1: the dev-dependency asks for no feature.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v cargo >/dev/null || exit 2
up
crate extra 1.0.0; crate other 1.0.0
crate lib 1.0.0 '[dependencies]\nextra = { version = "1", optional = true }\n[features]\nmore = ["dep:extra"]'
crate user 1.0.0 '[dependencies]\nlib = { version = "1", features = ["more"] }'
tool_check() { cargo metadata --locked --format-version 1 >/dev/null; }
must cargo new --lib --vcs none --name app base
(cd base; must cargo add lib user; must cargo add --dev other; must cargo add --dev lib $([ -n "${CONTROL:-}" ] || echo -F more); must cargo generate-lockfile) || exit 2
try "two removals" 'cargo remove --dev lib' 'cargo remove user'
[ -z "$BAD" ] || fail "Cargo refuses the merged Cargo.lock"
