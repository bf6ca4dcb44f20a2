#!/bin/bash
# Tools such as Bazel and Poetry keep a project's state among their caches, named by the project's path, which is the same in every run.
# A dry run that builds another input must not change what an open branch lands. CONTROL=1 leaves out the dry run.
# The tools' places are XDG_CACHE_HOME, its default, and the folder of the wheels that pip builds.
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >input'
each='for top in "$XDG_CACHE_HOME" "$HOME/.cache" "${PIP_CACHE_DIR:-$XDG_CACHE_HOME/pip}/wheels"; do out=$top/$(pwd | cksum | tr " " -)'
build="$each; mkdir -p \$out; tr a-z A-Z <input >\$out/result; done"
id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec "$build"
[ -n "${CONTROL:-}" ] || must by run --dry-run -- sh -ec "echo two >input; $build"
must by branch exec "$id" -- sh -ec "$each; cat \$out/result; done | sort -u >result"
must by branch commit "$id"
[ "$(by cat result)" = ONE ] || fail "the input is one, and what landed is $(by cat result | xargs)"
echo ok
