#!/bin/bash
# Crash or hang; an agent's memory is bounded, in its sandbox and in its branch.
# Under `keys`, an agent adds one valid line of 48 KB to Cargo.toml: a dotted key with 24,000 parts.
# Should: cost the worker little, whether it merges or replaces the file.
# Does: the WORKER process takes over 1 GB, outside every limit. It grows with the square, so 500 KB asks for over 100 GB and
# ends the worker with every tenant's runs on it; the run is then started again on another. This script stays small on purpose.
# CONTROL=1 writes a plain key of the same length.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
printf '[package]\nname = "x"\nversion = "0.1.0"\n' | put Cargo.toml
suggested
worker=$(by status --json | jq '.nodes[] | select(.role == "worker") | .pid')
peak() { awk '/VmHWM/ { print int($2 / 1024) }' /proc/$worker/status; }
before=$(peak); joint=.; [ -z "${CONTROL:-}" ] || joint=_
by run -- python3 -c "open('Cargo.toml', 'a').write('$joint'.join(['a'] * 24000) + ' = 1\n')"
after=$(peak) || fail "the worker is gone"
echo "the worker's peak memory: $before MB before, $after MB after"
[ $((after - before)) -lt 300 ] || fail "a 48 KB line took $((after - before)) MB of the worker's memory"
