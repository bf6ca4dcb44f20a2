#!/bin/bash
# What merges passes the tool; in a run that replaces a lockfile, none of that tool's files merges.
# A project has no lockfile yet. One run removes a dependency from pyproject.toml. Another makes the first uv.lock, and also changes the description.
# Should: a conflict, as when a run replaces the lockfile. Does: both land, and `uv lock --locked` refuses the new lockfile. Needs uv.
# CONTROL=1: the second run does not touch pyproject.toml, so its read of that file is validated.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v uv >/dev/null || exit 2
up
export UV_DEFAULT_INDEX=$T/index UV_CACHE_DIR=$T/uv UV_PYTHON_DOWNLOADS=never
wheel index aa 1.0; wheel index bb 1.0
tool_check() { if [ -f uv.lock ]; then uv lock --locked; else uv lock --dry-run; fi; }
mkdir base; printf '[project]\nname = "app"\nversion = "1.0"\ndescription = "An app"\nrequires-python = ">=3.9"\ndependencies = [\n    "aa",\n    "bb",\n]\n' >base/pyproject.toml
try "a removal and a first lock" 'uv remove --frozen aa' "$([ -n "${CONTROL:-}" ] || echo "sed -i 's/An app/The app/' pyproject.toml &&") uv lock"
[ -z "$BAD" ] || fail "uv refuses the committed uv.lock"
