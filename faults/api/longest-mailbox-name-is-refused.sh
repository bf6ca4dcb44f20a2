#!/bin/bash
# A mailbox's name may have 1,024 bytes. Instead the tenant's name counts too, so such a send is aborted.
# Breaks: L1; docs/limits.md, "a counter's or mailbox's name: 1,024 bytes".
# Cause (read): openMailbox in internal/worker/branch/mailbox.go checks the full name, where the gateway's keyView checks the given one.
# Repeats: 3 of 3. CONTROL=1 uses 1,000 bytes.
. "$(dirname "$0")/../lib.sh"
up
length=1024
[ -z "${CONTROL:-}" ] || length=1000
by message send "$(printf "%0${length}d" 0)" hello 2>said || fail "$(tail -c 70 said)"
