#!/usr/bin/env bash
# A cluster of 0.3 or earlier ignores the parts of a request that it does not know. This program and the Python package must be refused
# before it lands a run without its check or its snapshot, or a merged import without its rule's check. The plain case is 0.3.
# Breaks, if it fails: docs/operations.md, "Upgrades".
# Other cases: 0.1
. "$(dirname "$0")/../lib.sh"
case ${CASE:-} in 0.1) OLD=${BY_OLD:?} ;; *) OLD=${BY_03:?} ;; esac
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
must git init repo; seq 20 >repo/routes; commit repo start; must "$OLD" import repo
must "$OLD" run -- sed -i 's/^2$/login/' routes
if [ -z "${CASE:-}" ]; then
	printf '[[merge]]\npath = "routes"\nrule = "lines"\ncheck = "! sort routes | uniq -d | grep ."\n' >policy.toml; must "$OLD" policy set policy.toml
fi
sed -i 's/^19$/login/' repo/routes; commit repo login

# refused NAME TEXT COMMAND... starts a command. They run side by side, since each first looks for a newer gateway.
refused() { { ! timeout 120 "${@:3}" >"$1.said" 2>&1 && grep -q "$2" "$1.said"; } || mv "$1.said" "$1.wrong" & }
refused check 'older version' "$BY" run --auto-apply --check false -- touch unchecked
refused snapshot 'older version' "$BY" run --from snap-1-2 -- touch half
refused queued 'older version' "$BY" run --queue --memory 64MiB -- touch unlimited
refused import 'older version' "$BY" import repo
refused python 'unknown field' env PYTHONPATH="${SRC:?}/python" python3 -B -c '
from branchyard.cluster import Cluster
Cluster.from_environment().start("touch half", from_snapshot="snap-1-2")'
wait
! grep -H '' ./*.wrong 2>/dev/null && ! compgen -G '*.wrong' || fail "those were not refused for the cluster's age"
[ "$("$OLD" ls)" = routes ] || fail "a run landed: $("$OLD" ls | xargs)"
[ "$("$OLD" cat routes | grep -c login)" = 1 ] || fail "the import merged a file into one that fails its rule's check"
