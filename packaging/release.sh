#!/usr/bin/env bash
# Builds dist/branchyard-VERSION-linux-ARCH.tar.gz: a static binary, shell completions, systemd units,
# and every tracked file, since the manual links to the source.
#
#   [GOARCH=arm64] packaging/release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(GOARCH='' CGO_ENABLED=0 go run ./cmd/branchyard --version | awk '{ print $NF }')}
name=branchyard-$version-linux-$(go env GOARCH)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist "$stage/$name"/{bin,completions}

CGO_ENABLED=0 go build -trimpath -o "$stage/$name/bin/" \
	-ldflags "-s -w -X github.com/branchyard/branchyard/internal/cli.release=$version" ./cmd/branchyard
for shell in bash zsh fish; do
	GOARCH='' CGO_ENABLED=0 go run ./cmd/branchyard completion "$shell" >"$stage/$name/completions/branchyard.$shell"
done
git ls-files -z | xargs -0 cp --no-dereference --parents -t "$stage/$name"
cp -r packaging/systemd "$stage/$name"

tar -C "$stage" --owner 0 --group 0 --sort name --mode go=rX -czf "dist/$name.tar.gz" "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
