#!/bin/bash
# What merges passes the tool. A project has a dependency group `mypy`, which holds the package of that name.
# One run adds a group `dev` that includes it. Another runs `uv add --group mypy stubs`.
# Should: a conflict. Does: both land. In uv.lock `dev` lacks `stubs`, and `uv lock --locked` refuses it. Needs uv.
# CONTROL=1: the group is called `typing`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v uv >/dev/null || exit 2
up
export UV_DEFAULT_INDEX=$T/index UV_CACHE_DIR=$T/uv UV_PYTHON_DOWNLOADS=never
for p in aa mypy stubs; do wheel index $p 1.0; done
tool_check() { uv lock --locked; }
group=mypy; [ -z "${CONTROL:-}" ] || group=typing
mkdir base; printf '[project]\nname = "app"\nversion = "1.0"\nrequires-python = ">=3.9"\ndependencies = []\n' >base/pyproject.toml
(cd base; must uv add --no-sync aa; must uv add --no-sync --group $group mypy) || exit 2
try "an included group" "echo 'dev = [{ include-group = \"$group\" }]' >>pyproject.toml && uv lock" "uv add --no-sync --group $group stubs"
[ -z "$BAD" ] || fail "uv refuses the merged uv.lock"
