#!/usr/bin/env bash
# Each command must print what the real program does: with /dev/stdin beside a directory, with its output appended to a file that it
# would search, and with a directory that is missing. CONTROL=1: a plain search.
. "$(dirname "$0")/../lib.sh"
up; land 'mkdir d; echo needle >d/file'
commands=('echo needle | ${bin}grep -r needle /dev/stdin d' 'echo needle | ${bin}rg --sort path needle /dev/stdin d'
	'echo needle >d/out; ${bin}grep -r needle d >>d/out; cat d/out' 'echo needle >d/out; ${bin}rg needle d >>d/out; cat d/out'
	'${bin}git -C missing ls-files; echo $?' '${bin}git -C d/file status; echo $?')
[ -z "${CONTROL:-}" ] || commands=('${bin}grep -r needle d')
answer() { by run --dry-run -e "bin=$1" -- sh -c "$2" 2>/dev/null; }
for command in "${commands[@]}"; do
	diff <(answer '' "$command") <(answer /usr/bin/ "$command") || wrong="${wrong:-} [$command]"
done
[ -z "${wrong:-}" ] || fail "these differ:$wrong"
