#!/usr/bin/env bash
# A loop redoes its work after any exit of `branch commit` but 0. A failed check drops no write, so the work would be done on top of itself,
# and here that would pass and land. The loop has not asked to mend, so the failed check must end the run, as under 0.5.
# CASE=submit: the same inside a run. CONTROL=1 goes round only after exit 6.
# Other cases: submit
# shellcheck disable=SC2016 # for the sandbox's shell
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >n'
must by tenant set red --required-check '[ "$(cat n)" != 1 ]'
bump='echo $(($(cat n) + 1)) >n' again=-ne\ 0
[ -z "${CONTROL:-}" ] || again=-eq\ 6
if [ "${CASE:-}" = submit ]; then
	by run --tenant red -- sh -c "while $bump; do branchyard submit; [ \$? $again ] || break; done" >/dev/null 2>&1
else
	must by branch open --tenant red --id loop
	while by branch exec loop -- sh -c "$bump" 2>/dev/null; do
		by branch commit loop >/dev/null 2>&1
		# shellcheck disable=SC2086 # an operator and its operand
		test $? $again || break
	done
fi
landed=$(by cat n) || exit 2
[ "$landed" = 0 ] || fail "one bump has landed as $landed"
