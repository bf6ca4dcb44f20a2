#!/usr/bin/env bash
# Rewrites cmd/branchyard/default.pgo, which guides the compiler, from a local cluster under load. It takes a minute.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
export BRANCHYARD_DIR=$work/cluster
CGO_ENABLED=0 go build -pgo=off -o "$work/branchyard" ./cmd/branchyard
trap '"$work/branchyard" down; rm -rf "$work"' EXIT
"$work/branchyard" up --allow-inline

# profile SCENARIO [FLAGS] samples every node from five seconds into the scenario.
profile() {
	"$work/branchyard" bench "$@" --agents inline --duration 20s 2>"$work/$1.log" &
	until grep -q '^5s' "$work/$1.log"; do
		kill -0 $!
		sleep 0.2
	done
	for node in "$BRANCHYARD_DIR"/nodes/*.json; do
		address=$(grep -m1 '"http_address"' "$node" | cut -d'"' -f4)
		curl -fsS -H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" \
			-o "$work/$1-${node##*/}.pprof" "http://$address/debug/pprof/profile?seconds=12" &
	done
	wait
}

profile commit-path
profile hot-files --variant both --hot-only --rate 1500
go tool pprof -proto -output cmd/branchyard/default.pgo "$work"/*.pprof
