#!/usr/bin/env bash
# An archiver starts while the cluster is down.
# Should: it says so and waits, as one that is running does. Did: it exited, and nothing was archived once the cluster was back.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
up
must by down
start_archiver
await 120 grep -q unavailable archiver.log
up
archived
