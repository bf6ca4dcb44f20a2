#!/usr/bin/env bash
# Two runs that each add `serde = "1"`, or each raise it to "2" or remove it, made one change, and should merge as they did in 0.4. They conflict.
# Breaks: M9; docs/merging.md, "Equal changes to one entry merge".
# Cause (read): merge/format/manifest.go, holdsNumber, and json.go, leaf, take every string of digits for a count, even a requirement.
# Repeats: 2 of 2. CONTROL=1 writes the versions with a dot.
. "$(dirname "$0")/../lib.sh"
# merges NAME FORMAT: both sides raise the requirement in a file.
merges() {
	printf '%b' "${2/@/\"1${CONTROL:+.0}\"}" >base
	printf '%b' "${2/@/\"2${CONTROL:+.0}\"}" >side
	by merge-file --as "$1" base side side | cmp - side || fail "equal changes of $1 conflict"
}
merges Cargo.toml '[dependencies]\nserde = @\n'
merges Cargo.toml '[dev-dependencies]\nserde = { version = @, optional = true }\n'
merges pyproject.toml '[tool.poetry.dependencies]\nsix = @\n'
merges package.json '{\n  "dependencies": {\n    "wrappy": @\n  }\n}\n'
merges package-lock.json '{\n  "lockfileVersion": 3,\n  "packages": {\n    "": {\n      "dependencies": {\n        "wrappy": @\n      }\n    }\n  }\n}\n'
