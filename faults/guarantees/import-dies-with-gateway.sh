#!/usr/bin/env bash
# Losing a gateway kills no run. The command's import of many files, with a chosen id, lands whole through another gateway.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
mkdir tree; python3 -c "
for i in range(60000): open(f'tree/f{i}', 'w').write(f'{i}\n' * 100)"
timeout 120 "$BY" import tree --id load >import.log 2>&1 & importer=$!
for i in $(seq 2000); do gateway=$(by runs --json | jq -r '.live[0].worker // empty'); [ -z "$gateway" ] && kill -0 $importer 2>/dev/null || break; done
[ -n "$gateway" ] || { echo "SETUP FAILED: the import was not seen live"; exit 2; }
[ -n "${CONTROL:-}" ] || kill -KILL "$(by status --json | jq --arg n "$gateway" '.nodes[] | select(.name == $n) | .pid')"
wait $importer || fail "$(tail -n 2 import.log)"
must by export out
diff -rq tree out >diff.log || fail "$(head -n 2 diff.log)"
