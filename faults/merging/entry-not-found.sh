#!/bin/bash
# `entry` gives a key's value, and `set_entry` changes that entry and leaves the rest.
# Should: each call below gives the value or changes it, or fails.
# Does: `entry` says that entries which are in the file are not; `set_entry` then adds a second one, which the first overrides
# or contradicts; and it turns an editable requirement into the line `-e==1.0`.
# CONTROL=1 uses plainer files.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up; with_call
section=overrides marker=' ; sys_platform == "win32"' equals=' = ' zed='-e git+https://example.com/zed.git#egg=zed'
[ -z "${CONTROL:-}" ] || section=dependencies marker='' equals='=' zed='zed==0.9'
printf '{\n  "name": "x",\n  "%s": {\n    "foo": "1.0.0"\n  }\n}\n' $section | put package.json
printf 'colorama==0.4.5%s\n%s\n' "$marker" "$zed" | put requirements.txt
printf 'retries%s3\n' "$equals" | put app.properties
printf '[[merge]]\npath = "%s"\nrule = "keys"\n' package.json requirements.txt app.properties >policy.toml; must by policy set policy.toml
bad=
typed() { by run -- sh -ec "$CALL $*" 2>/dev/null; }
for ask in "package.json $section/foo" "requirements.txt colorama" "app.properties retries"; do
	value=$(typed entry $ask) && [ -z "$value" ] && bad="$bad"$'\n'"  entry $ask: not found"
done
typed set_entry requirements.txt colorama ==0.4.6; typed set_entry requirements.txt zed ==1.0; typed set_entry app.properties retries 5
by cat requirements.txt; by cat app.properties
[ "$(by cat requirements.txt | grep -c colorama)" = 1 ] || bad="$bad"$'\n'"  colorama is pinned twice"
by cat requirements.txt | grep -q zed || bad="$bad"$'\n'"  zed is gone"
[ "$(by cat app.properties | grep -c retries)" = 1 ] || bad="$bad"$'\n'"  retries is set twice, and the old value comes last"
[ -z "$bad" ] || fail "$bad"
