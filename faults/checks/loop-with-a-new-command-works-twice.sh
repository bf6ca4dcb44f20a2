#!/usr/bin/env bash
# A loop answers each failure of `branch commit` with a command that redoes a part of its work, and that it has not run before.
# A failed check drops no write, so it must end the run, or that work would land twice. With --mend it must not exit 6, as a conflict does.
# The same goes for `submit`.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >n'
must by tenant set red --allow-apply --required-check '[ "$(cat n)" != 1 ]'
bump='echo $(($(cat n) + 1)) >n'
must by branch open --tenant red --id loop
must by branch exec loop -- sh -c "echo notes >notes; $bump"
until by branch commit loop >/dev/null 2>&1; do by branch exec loop -- sh -c "$bump" 2>/dev/null || break; done
[ "$(by cat n)" = 0 ] || fail "one bump has landed as $(by cat n)"
must by branch open --tenant red --id asks
must by branch exec asks -- sh -c "$bump"
while by branch commit --mend asks >/dev/null 2>&1; code=$?; [ $code = 6 ]; do by branch exec asks -- sh -c "$bump" 2>/dev/null || break; done
[ "$code $(by cat n)" = '7 0' ] || fail "commit exited $code, and one bump has landed as $(by cat n)"
by run --tenant red --id submits -- sh -c "$bump; until branchyard submit; do $bump; done" >/dev/null 2>&1
by run --tenant red --id mends -- sh -c "$bump; while branchyard submit --mend; [ \$? = 6 ]; do $bump; done" >/dev/null 2>&1
for id in submits mends; do
	[ "$(by receipt $id --json | jq -r .reason) $(by cat n)" = 'check_failed 0' ] || fail "one submitted bump has landed as $(by cat n)"
done
by receipt submits | grep -q -e '--mend.*--repair' || fail "the receipt advises what would fail the same check: $(by receipt submits)"
must by apply submits --tenant red --mend --repair 'echo 5 >n'
