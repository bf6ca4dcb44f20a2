#!/bin/bash
# A holder that stops another tenant is aborted or killed, and a search keeps to its tenant's read prefixes.
# Tenant red may read and write only app/. Its open branch loses five conflicts there, then runs `rg` from the top, and is left idle.
# Tenant blue commits in billing/, which red cannot see and which cannot change red's result. Should: blue lands at once.
# Does: red's sixth attempt holds the whole tree, so blue's commit is parked for as long as red's branch lives.
# CONTROL=1: red searches app, which gives the same answer.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir app billing; echo 0 >app/count; echo 0 >billing/total'
must by tenant set red --read-prefix app --write-prefix app; must by tenant set blue
id=$(by branch open --tenant red) || exit 2
for round in 1 2 3 4 5; do
	must by branch exec "$id" -- sh -c "rg -l rival app; echo mine >app/count"
	must timeout 20 "$BY" run --tenant red -- sh -c "echo rival >app/f$round"
	by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
done
where=.; [ -z "${CONTROL:-}" ] || where=app
must by branch exec "$id" -- rg -l rival $where
must by run --tenant blue --detach --id blue -- sh -c 'echo 1 >billing/total'
timeout 40 "$BY" receipt --wait blue || { by reservations; fail "after 40 s, blue's commit still waits for a search that cannot see its file"; }
