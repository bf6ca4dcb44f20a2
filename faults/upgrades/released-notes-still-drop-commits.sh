#!/usr/bin/env bash
# Under 0.6 a tenant with a prefix imports a branch's first commit. After the upgrade, the operator imports the branch, whose second commit
# deletes that file. Should: git's result, or a refusal. Does: exit 0, and the deleted file stays.
# CASE=pick: 0.6 imported only the second of two commits, with --base. After the upgrade, the branch's import exits 0 without the first.
# Breaks: import --help on the commits under a --base.
# Cause: the fixes rest on parts and on `picked`, which old imports lack, and an old note is not held in doubt (gitbridge/parts.go, notes.go). Read.
# Repeats: 3 of 3 each. CONTROL=1 upgrades first.
# Other cases: pick
. "$(dirname "$0")/../lib.sh"
NEW=$BY; [ -n "${CONTROL:-}" ] || BY=${BY_06:?}
up; must git init me; mkdir me/web; echo 0 >me/web/a; commit me First; must by import me; must by tenant set web --write-prefix web
echo 1 >me/web/probe; commit me Probe
if [ "${CASE:-}" = pick ]; then echo 1 >me/web/second; commit me Second; must by import me --base HEAD^
else BRANCHYARD_TOKEN=$(by tenant token web) must by import me; rm me/web/probe; fi
must by down; BY=$NEW; must by up
echo 1 >me/web/last; commit me Last
by import me || exit 0
[ "$(by ls web | xargs -n1 basename | xargs)" = "$(git -C me/web ls-files | xargs)" ] || fail "workspace: $(by ls web | xargs); git: $(git -C me/web ls-files | xargs)"
