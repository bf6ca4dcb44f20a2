#!/bin/bash
# In pyproject.toml, changing a setting of the resolver conflicts with anything; what merges passes the tool.
# One run points the project at a mirror (the `url` of its [[tool.uv.index]], or `index-url` in [tool.uv]) and locks again. Another runs `uv add`.
# Should: a conflict. Does: both land. uv.lock has one package from the old index, and `uv lock --locked` refuses it. Needs uv.
# CONTROL=1: the first run changes the description instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/lockfiles.sh"
command -v uv >/dev/null || exit 2
up
export UV_CACHE_DIR=$T/uv UV_PYTHON_DOWNLOADS=never
for p in aa bb new; do wheel index $p 1.0; done; cp -r index mirror
tool_check() { uv lock --locked; }
first="sed -i 's,/index\",/mirror\",' pyproject.toml; uv lock"
[ -z "${CONTROL:-}" ] || first="sed -i 's/An app/The app/' pyproject.toml; uv lock"
for setting in '[[tool.uv.index]]\ndefault = true\nurl' '[tool.uv]\nindex-url'; do
	rm -rf base; mkdir base
	printf '[project]\nname = "app"\nversion = "1.0"\ndescription = "An app"\nrequires-python = ">=3.9"\ndependencies = []\n\n%b = "file://%s/index"\n' "$setting" "$T" >base/pyproject.toml
	(cd base; must uv add --no-sync aa bb) || exit 2
	try "${setting%%\\*}" "$first" 'uv add --no-sync new'
	grep -A2 '^name' head/uv.lock | grep -v '^version\|^--' | paste - -
done
[ -z "$BAD" ] || fail "uv refuses the merged uv.lock:$BAD"
