#!/usr/bin/env bash
# `message receive` whose output cannot be written has taken the message, exits 1 as for an empty mailbox, and names no run to get it from.
# It should keep the message, or exit otherwise and say where it is. CONTROL=1 writes to a file.
. "$(dirname "$0")/../lib.sh"
up
must by message send default job
to=/dev/full; [ -z "${CONTROL:-}" ] || to=got
by message receive default >$to; code=$?
[ $code != 1 ] || [ -n "$(by message list default)" ] || fail "the message is gone, and receive exited 1, as it does when there is none"
