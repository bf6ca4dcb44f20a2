#!/usr/bin/env bash
# git in a run gives what the real one gives on the same history, or exits 128. CONTROL=1 asks only what a search answers.
. "$(dirname "$0")/../lib.sh"
up; must git init repo
for step in 'mkdir d; echo needle 1 >file; echo needle >d/kept.log; echo needle >d/plain' 'echo "*.log" >.gitignore' 'echo needle 2 >file'; do
	land "$step"; (cd repo && sh -c "$step"); commit repo step
done
questions=('git ls-files' 'git grep needle')
[ -n "${CONTROL:-}" ] || questions+=('git ls-files --full-name d' 'git ls-files -c "*.log"' 'git grep -W needle' 'git grep -W needle d' 'cd d; git grep -W needle -- ..'
	'git diff HEAD...HEAD~1' 'git diff HEAD~1...HEAD' 'git diff -R HEAD HEAD~1' 'git diff HEAD HEAD~1' 'git log --oneline HEAD...HEAD~2 | wc -l' 'git log --oneline HEAD..HEAD~2 | wc -l'
	'echo 3 >file; git diff >/tmp/patch$$; git checkout -q -- file; git apply --index /tmp/patch$$ && rm /tmp/patch$$; cat file'
	'echo >new.log; git add new.log' 'git add --chmod=+x file && git diff HEAD --summary | grep -c mode; git diff --cached --summary | grep -c mode')
for question in "${questions[@]}"; do
	ask="($question) 2>/tmp/err\$\$; echo exit \$?; grep -q 'fatal: .*\(ignored\|chmod\|Leave it out\)' /tmp/err\$\$ && echo refused; rm /tmp/err\$\$"
	got=$(by run --dry-run -- sh -c "$ask" 2>/dev/null); want=$(cd repo && sh -c "$ask"; git reset -q --hard)
	[ "$got" = "$want" ] || grep -q refused <<<"$got" || { echo "$question: got [$got], and git gives [$want]"; differs=1; }
done
[ -z "${differs:-}" ] || fail "git in a run gave another answer than the real one"
