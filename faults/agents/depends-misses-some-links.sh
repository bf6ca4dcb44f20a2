#!/usr/bin/env bash
# An apply should abort if a file that --depends reaches through a link has changed. It lands if the link leads to a folder above the tenant's read prefix.
# CASE=dots: it also lands if the link's target has ".." after another link.
# Breaks: docs/agents.md, "nothing that matches `--depends`, through links too, may have changed".
# Cause: internal/worker/branch/glob.go followed a link only to what the tenant may read whole, and cleaned its target as text.
# Repeats: 3 of 3. CONTROL=1 has the link lead straight to the file's folder.
# Other cases: dots
. "$(dirname "$0")/../lib.sh"
up
target=../shared file=web/lib/pub/f
[ "${CASE:-}" != dots ] || target=inner/.. file=web/lib/f
[ -z "${CONTROL:-}" ] || target=../shared/pub file=web/lib/f
land "mkdir -p web shared/pub/in; echo 1 | tee shared/f shared/pub/f shared/pub/in/f; ln -s .. web/up; ln -s ../shared/pub/in web/inner; ln -s $target web/lib"
must by tenant set guests --read-prefix web/ --read-prefix shared/pub/ --allow-apply
for id in first second; do must by run --tenant guests --id $id --dry-run -- cp $file web/$id; done
land 'echo 2 > shared/f'
by apply first --depends 'web/*/f' --depends 'web/up' || fail "a file that the tenant may not read stopped its apply"
land 'echo 2 > shared/pub/f'
by apply second --depends $file >log 2>&1 && fail "the apply landed, though $file had changed"
must grep 'has changed since' log
