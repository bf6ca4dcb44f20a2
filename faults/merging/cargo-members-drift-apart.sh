#!/bin/bash
# What merges passes the tool, and `apply` judges a project as a whole.
# 1. `cargo remove -p one lib` also drops `lib` from [workspace.dependencies], since nobody else inherits it. Meanwhile a dry run
#    does `cargo add -p two lib`, which writes `lib.workspace = true`. It is applied.
# 2. One run removes an unused feature of the member `one`. Another sets `publish` in `one`, and has `two` depend on it with that feature.
# Should: conflicts. Does: all land, and Cargo cannot load the workspace at the head. Needs cargo.
# CONTROL=1: the second changes ask for another crate, and for no feature.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v cargo >/dev/null || exit 2
up
crate lib 1.0.0; crate user 1.0.0 '[dependencies]\nlib = "1"'
tool_check() { cargo metadata --locked --format-version 1 >/dev/null; }
mkdir base; printf '[workspace]\nresolver = "3"\nmembers = []\n\n[workspace.dependencies]\nlib = "1"\nuser = "1"\n' >base/Cargo.toml
(cd base; for m in one two; do must cargo new --lib --vcs none $m; done; must cargo add -p one lib user; printf '\n[features]\nfast = []\nsmall = []\n' >>one/Cargo.toml) || exit 2
wanted=lib feature='-F fast'; [ -z "${CONTROL:-}" ] || wanted=user feature=
HOW=apply try "an inherited dependency" 'cargo remove -p one lib' "cargo add -p two $wanted"
try "a member's feature" "sed -i /^fast/d one/Cargo.toml" "sed -i '/^edition/a publish = false' one/Cargo.toml && cargo add -p two --path one $feature"
[ -z "$BAD" ] || fail "Cargo refuses the merged workspace:$BAD"
