#!/usr/bin/env bash
# `set_entry` should set that entry and leave the rest, or fail with EINVAL. On a requirement given as `git+https://...#egg=flask`,
# set_entry(flask, "==3.0.0") commits the line `git==3.0.0`: flask is gone, and pip would fetch a stranger's package.
# CASE=export: in a file with `export RETRIES=3`, `entry` finds nothing, and the new line goes above the old one, which wins.
# CASE=utf16: a requirements.txt from `pip freeze >` in PowerShell, which pip reads, gets ASCII before its byte order mark.
# CASE=continued: the rest of a value that is continued with a backslash stays behind, as a setting of its own.
# Breaks: M8; format/README.md, "`Entry` and `SetEntry` fail with `EINVAL` if the file has the key in another form". Other ways to show entry-not-found.
# Cause: internal/workspace/merge/format: requirements.go keys the line by its egg but takes the value from after the first word (inferred),
#   and does not refuse zero bytes; keyvalue.go, parseKeyValue (read), knows neither `export` nor continued lines.
# Repeats: 3 of 3. CONTROL=1 uses plain entries.
# Other cases: export utf16 continued
. "$(dirname "$0")/../lib.sh"
up
file=requirements.txt key=flask value='==3.0.0' plain='flask==2.0.0\n' right='^flask==3.0.0$'
case ${CASE:-} in
export | continued) file=app.env key=RETRIES value=5 plain='RETRIES=3\n' right='^(export )?RETRIES=5$' ;;
esac
case ${CASE:-} in
export) text='export RETRIES=3\n' ;;
continued) text='RETRIES=3,\\\n  backoff=2\n' ;;
utf16) text='\xff\xfef\0l\0a\0s\0k\0=\0=\x002\0\n\0' ;;
*) text='git+https://example.com/flask.git@2.0.0#egg=flask\n' ;;
esac
[ -z "${CONTROL:-}" ] || text=$plain
mkdir files; printf %b "$text" >"files/$file"; must by import files
printf '[[merge]]\npath = "%s"\nrule = "keys"\n' $file >policy.toml; must by policy set policy.toml
if ! by run -- python3 -c "import branchyard; branchyard.Branch().set_entry('$file', '$key', '$value')" 2>run.log; then
	grep -q 'Errno 22' run.log && exit 0
	cat run.log; exit 2
fi
by cat $file >landed
[ "$(head -c2 landed)" != $'\xff\xfe' ] || by cat $file | iconv -f UTF-16 -t UTF-8 >landed
[[ $(cat -v landed) =~ $right ]] || fail "set_entry $key $value committed: $(cat -v landed)"
