#!/usr/bin/env bash
# A tenant's secret in an import's message becomes ***, even if the import loses a race and is made again.
# Takes: 5 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
secret=made-up-key-0123456789
must by tenant set red --secret KEY=$secret; must by tenant set blue
red=$(by tenant token red 2>/dev/null) && blue=$(by tenant token blue 2>/dev/null) || exit 2
must git init project; seq 20 >project/feed; commit project Begin
BRANCHYARD_TOKEN=$red must by import project
sed -i 1s/.*/first/ project/feed; commit project Sync
must git init other; echo 1 >other/f; commit other Begin

hold feed # so that the import is still under way when the rival lands
BRANCHYARD_TOKEN=$red timeout 60 "$BY" import project -m "Sync the feed with key=$secret" >said 2>&1 & import=$!
await 30 someone_waits
must by import other --prefix other
must by branch close "$HOLDER"
wait $import || { cat said; echo "SETUP FAILED: the import did not land"; exit 2; }
BRANCHYARD_TOKEN=$blue by log >log || exit 2
must grep -q 'Sync the feed' log
! grep $secret log || fail "another tenant reads the secret in the log"
echo ok
