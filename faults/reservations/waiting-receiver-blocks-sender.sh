#!/usr/bin/env bash
# `message receive --wait` reads nothing while it waits, and takes a message with no delay to the sender. Two consumers do as the manual says: wait first, then use
# files. One loses the first job to the other, having read 150 files, so its next attempt reserves them all and then waits for a message. The producer, which edits one of those
# files and sends the second job, is parked behind it. Each waits for the other until the wait runs out: the consumer ends `aborted`, and only then does the job land.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; for i in $(seq 150); do echo 0 > src/$i; done'
files='src/*'; [ -z "${CONTROL:-}" ] || files='src/1 src/2'
for name in a b; do
	must by run --detach --id $name -- sh -ec "job=\$(branchyard message receive jobs --wait 60s); cat $files >/dev/null; sleep 3; echo \$job > done-$name"
done
sleep 2
land 'echo 1 > src/1; branchyard message send jobs first'
sleep 10
start=$SECONDS
timeout 100 "$BY" run -- sh -ec 'echo 2 > src/1; branchyard message send jobs second' >/dev/null 2>&1
took=$((SECONDS - start))
outcomes=$(for name in a b; do timeout 70 "$BY" receipt $name --wait --json | jq -r .outcome; done | xargs)
[ $took -lt 20 ] && [ "$outcomes" = "committed committed" ] || fail "sending the second job took $took s, and the consumers ended: $outcomes"
