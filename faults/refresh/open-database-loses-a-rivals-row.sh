#!/usr/bin/env bash
# An agent has a SQLite database open in WAL mode, with a row of its own in the log. A rival adds a row, and the agent's `submit` loses.
# SQLite must not go on with its log, and copy that over the rival's page when it closes.
# All three rows must land. CONTROL=1 uses a rollback journal, so that the agent has written the database, and is run again.
. "$(dirname "$0")/../lib.sh"
up
mode=wal
[ -z "${CONTROL:-}" ] || mode=delete
connect="import os, sqlite3, subprocess, time
db = sqlite3.connect('data.db', isolation_level=None)
db.execute('pragma journal_mode=$mode')
def add(row): db.execute('insert into rows values (?)', (row,))
def wait(path):
    for _ in range(1200):
        if os.path.exists(path): return
        time.sleep(0.05)"
must by run -- python3 -c "$connect
db.execute('create table rows (name)'); add('first'); db.close()"
# shellcheck disable=SC2016 # the sandbox expands it
by run -- sh -c 'branchyard refresh; exec "$@"' sh python3 -c "$connect
add('mine')
if not os.path.exists('/cache/go'):
    open('/cache/ready', 'w').close(); wait('/cache/go'); subprocess.run(['branchyard', 'submit'])
db.close()" >said 2>&1 &
agent=$!
must by run -- python3 -c "$connect
wait('/cache/ready'); add('rival'); db.close()"
land 'touch /cache/go'
wait $agent || { cat said; exit 2; }
must by run -- python3 -c "$connect
print('rows:', *sorted(name for name, in db.execute('select name from rows'))); db.close()"
grep -qx 'rows: first mine rival' must.log || fail "the database has $(grep rows: must.log)"
