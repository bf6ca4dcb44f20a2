#!/bin/bash
# `message receive` that took a message and could not deliver it exits 5, and names the run whose log has it. Instead, if the reader of
# its pipe has gone (a consumer that failed to start), it dies of SIGPIPE and says nothing. The message has left the mailbox.
# Breaks: C12; docs/commands.md, exit code 5, "a message was taken, and could not be delivered".
# Cause (read): receiveMessage in internal/cli/effects.go does not ignore SIGPIPE, as `branch exec` does.
# Repeats: 3 of 3. CONTROL=1 writes to /dev/full.
. "$(dirname "$0")/../lib.sh"
up
must by message send jobs job-1
if [ -n "${CONTROL:-}" ]; then
	by message receive jobs >/dev/full
	status=$?
else
	{ sleep 0.5; env --default-signal=PIPE "$BY" message receive jobs; } | true
	status=${PIPESTATUS[0]}
fi
[ "$status" = 5 ] || by message list jobs | grep -q job-1 || fail "the message is gone, and the command exited $status"
