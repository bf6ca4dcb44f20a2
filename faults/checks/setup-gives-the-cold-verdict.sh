#!/bin/bash
# With a set-up step, each of a seeded series of changes gets the verdict of the step and the check run afresh, on an empty cache.
# The changes touch what the step reads, lists, misses, searches and writes. Some spoil the cache, from the step, the check or the agent.
# Breaks: docs/checks.md#set-up. SEED picks another series.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir deps docs; echo good >deps/a; echo ok >own; echo ok >docs/a; echo made/ >.gitignore; : >step.sh; : >test.sh; ln -s own link'
# shellcheck disable=SC2016 # for the sandbox's shell
step='echo SETTING-UP >&2; test ! -e broken && { grep -rl bad docs | xargs -r cat; cat deps/* extra 2>/dev/null; [ ! -x deps/a ] || echo bad; [ "$(readlink link)" = own ] || echo bad; } >/cache/built
	test ! -e broken && mkdir -p made/sub && cp /cache/built made/sub/copy && ln -s sub/copy made/link && sh step.sh'
check='sh test.sh; ! grep -q bad /cache/built made/link own && test -s /cache/built && test -s made/link'
must by tenant set warm --check-setup "$step" --required-check "$check && echo bad >/cache/built"
must by tenant set cold --required-check "sh -c '${step//\'/\'\\\'\'}' && { $check; } && exit 100; exit 101"
# shellcheck disable=SC2016 # as above
changes=(
	'echo $n >>own' 'echo $n >>own' 'echo $n >other$n' 'echo $n >>own; echo bad >/cache/built' 'echo bad >>own'
	'echo bad >deps/a' 'echo bad >deps/b$n' 'echo $n >deps/a' 'echo bad >extra' 'echo $n >extra' 'rm -f extra; echo $n >>own' 'touch broken'
	'chmod +x deps/a' 'ln -sfn deps link' 'echo bad >docs/b' 'echo $n >docs/a' 'mkdir -p made/sub; echo good >made/sub/copy; echo bad >deps/a'
	'echo "echo good >/cache/built; echo good >made/link" >step.sh; echo bad >deps/a; echo bad >>own'
	'echo "echo bad >/cache/built" >step.sh' 'echo "echo bad >made/link" >step.sh' 'echo "rm -r /cache/*" >test.sh'
	'echo "git show HEAD:own >>/cache/built" >step.sh' 'echo "# $n" >step.sh'
)
RANDOM=${SEED:-1} skipped=0 landed=0
for n in $(seq 70); do
	change="n=$n; ${changes[RANDOM % ${#changes[@]}]}"
	cold=$(by run --json --tenant cold -- sh -c "$change" 2>/dev/null | jq .exit_code)
	by run --json --id "warm-$n" --tenant warm -- sh -c "$change" >receipt 2>/dev/null
	case $cold/$(jq -r '.outcome + " " + .reason' receipt) in
	100/committed*) landed=$((landed + 1)) ;;
	'101/aborted check_failed') ;;
	*) fail "after '$change', the cold check exited $cold, and the warm run got $(cat receipt)" ;;
	esac
	by logs "warm-$n" 2>&1 | grep -q SETTING-UP || skipped=$((skipped + 1))
done
[ $skipped -ge 10 ] && [ $landed -ge 10 ] && [ $landed -le 60 ] || fail "of 70 runs, $landed landed and $skipped skipped the step"
echo "ok: $landed landed, and $skipped skipped the step"
