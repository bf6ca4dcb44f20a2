#!/usr/bin/env bash
# A program that cannot be run again has a SQLite database open, with a row of its own in the write-ahead log. A rival adds rows, and the
# branch moves. The program then adds another row, and dies or closes the database. Its log must not land beside the rival's database,
# and it must be told that its work was dropped. The branch is an open one that refreshes, or else:
#   commit     an open one whose commit loses
#   journal    the same as the first, in the middle of a transaction with a rollback journal
#   snapshot   a run from a snapshot
# CONTROL=1 has the rival change another file.
# Other cases: commit journal snapshot
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
up
mode=wal
[ "${CASE:-}" != journal ] || mode=delete
connect="import os, sqlite3, time
db = sqlite3.connect('data.db', isolation_level=None)
db.execute('pragma journal_mode=$mode')
def add(row): db.execute('insert into rows values (?)', (row,))"
must by run -- python3 -c "$connect
db.execute('create table rows (name)'); add('first'); db.close()"
program="$connect
if '$mode' == 'delete': db.execute('begin')
add('mine'); open('other', 'a').close(); open('/cache/ready', 'w').close()
while not os.path.exists('/cache/go'): time.sleep(0.05)
if '${CASE:-}' != 'commit': os.system('branchyard refresh')
add('late')
if '$mode' == 'delete': db.execute('commit')
db.close()"
if [ "${CASE:-}" = snapshot ]; then
	snapshot=$(by run --dry-run -- branchyard snapshot 2>/dev/null)
	# shellcheck disable=SC2016 # the sandbox expands it
	by run --from "$snapshot" -- sh -c 'branchyard refresh; python3 -Ic "$0"; branchyard refresh' "$program" >said 2>&1 &
else
	branch=$(by branch open) || exit 2
	by branch exec "$branch" -- python3 -Ic "$program" >said 2>&1 &
fi
agent=$!
await 60 by run -- test -e /cache/ready
if [ -n "${CONTROL:-}" ]; then land 'touch other'; else must by run -- python3 -c "$connect
for _ in range(500): add('rival' * 9)
db.close()"; fi
[ "${CASE:-}" != commit ] || by branch commit "$branch" >lost 2>&1
land 'touch /cache/go'
wait $agent
status=$?
if [ "${CASE:-}" != snapshot ]; then
	by branch refresh "$branch" >>said 2>&1
	by branch commit "$branch" >>said 2>&1
	status=$?
fi
[ $status = 0 ] || { cat said; fail "the branch did not land"; }
by run -- python3 -c "$connect
print(*db.execute('pragma integrity_check').fetchone(), *db.execute('select count(*) from rows').fetchone())" >rows 2>errors
[ -z "${CONTROL:-}" ] || { grep -qx 'ok 3' rows; exit; }
grep -qx 'ok 501' rows || { cat said errors; fail "the rival's database now gives '$(cat rows)'"; }
cat said lost 2>/dev/null | grep -q "Your change to data.db-.* was dropped" || { cat said; fail "nobody was told that a row was dropped"; }
