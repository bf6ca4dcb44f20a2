#!/bin/bash
# A moved open branch keeps /tmp and $HOME, or the next exec names what was left out. Instead, when they hold about as much
# as the branch's --memory (here 150 MB of small files under 128 MiB, well within a snapshot's limit), both are empty
# after the move. The notice says only that processes were lost, and the log says nothing.
# Breaks: N10, "with id, files, reads, reservations, log, /tmp and $HOME ... Omitted scratch is named".
# Cause (read): restoreScratch in internal/cli/snapshot.go reads the whole archive into the sandbox's memory and is killed,
# while packing streams file by file. serve in internal/worker/openbranch/link.go ignores the result of that command.
# Any other failure to unpack is ignored there too, also for `branch open --from`.
# Repeats: 3 of 3. CONTROL=1 leaves out --memory.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
limit=(--memory 128MiB); [ -z "${CONTROL:-}" ] || limit=()
id=$(by branch open "${limit[@]}") || exit 2
must inside "$id" 'echo work >w; echo plan >~/notes; for i in $(seq 150); do head -c 1000000 /dev/urandom >/tmp/f$i; done'
stop_worker_of "$id" || echo "the branch has stayed"
inside "$id" 'cat ~/notes || true; ls /tmp | wc -l' >out 2>said
cat said out
grep -q plan out || grep -qF '$HOME' said || fail "\$HOME is empty after the move, and nothing says so"
grep -qx 150 out || grep -q 'branchyard:.*/tmp' said || fail "/tmp is empty after the move, and nothing says so"
