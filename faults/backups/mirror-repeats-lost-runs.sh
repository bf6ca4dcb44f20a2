#!/usr/bin/env bash
# A mirror has pushed two runs that the archive lacks, and the cluster is restored. Their ids are unknown, so they are sent again.
# Should: each run's line is in the workspace and on the host once. Did: the mirror imported both, and the ids then added them again.
# Breaks: docs/operations.md, "Archives": no id lands twice.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
mirror() { by mirror "$T/host" --branch main --once --dir "$T/cache" >mirror.log 2>&1; }
send() { must by run --id "$1" -- sh -c "echo $1 >>$1"; }
push() { commit person "$1"; must git -C person push origin main; }
up
must git init --bare host; must git clone host person
echo 1 >person/a; push First
must mirror
send archived; must mirror
start_archiver; archived; kill_archiver
send resent; send kept; must mirror
must git -C person pull origin main
echo 2 >person/a; push Second
must by down
export BRANCHYARD_DIR=$T/cluster-restored
up
must by restore --from "$URL"
must by tenant set red --weight 1
BRANCHYARD_TOKEN=$(by tenant token red) mirror
mv mirror.log tenant.log
by import person >import.log 2>&1
mirror
send archived; send resent
[ "$(by cat resent)" = resent ] || fail "the run has landed twice: $(by cat resent | xargs)"
for log in tenant.log mirror.log import.log; do
	grep -q 'run kept.*run resent' $log && ! grep -q 'run archived' $log || fail "$log does not name the lost runs: $(cat $log)"
done

# The operator follows the advice: one run's commit is reverted, and the other's id is used up.
must git -C person revert --no-edit "$(git -C person log --format=%H --grep='Branchyard-Run: resent')"
must git -C person push origin main
must by run --id kept -- true
mirror && fail "it went on unasked"
eval "must by $(sed -n 's/.*run .branchyard \(import [^`]*\).*/\1/p' mirror.log)"
send kept; must mirror
must git -C person pull origin main
echo 3 >person/a; push Third
must mirror
for side in 'by cat ' 'git -C host show main:'; do
	has=$(for file in a archived resent kept; do eval "$side$file"; done | xargs)
	[ "$has" = '3 archived resent kept' ] || fail "$side gives: $has"
done
