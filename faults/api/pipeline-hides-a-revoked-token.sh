#!/bin/bash
# A Pipeline's errors are those of Client.Run, so a revoked token gives ErrDenied. Instead a run waits out the whole patience and
# gets an unknown outcome, "no gateway answers", from a healthy cluster, which tells the caller to try again later.
# Breaks: C5, "give the listed errors"; the comment on client.Pipeline.
# Cause (read): carry in client/pipeline.go turns any end of the stream into ErrUnavailable, and forgets it if no run is pending.
# Repeats: 3 of 3. CONTROL=1 revokes another token.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/pipelines.sh"
up
must by tenant set red
token=$(by tenant token red) wanted=denied
start_pipeline "$token"
send first
[ "$answer" = committed ] || exit 2
[ -z "${CONTROL:-}" ] || token=$(by tenant token red) wanted=committed
must by tenant revoke red "$token"
sleep 2
for id in second third; do
	send $id
	[[ $answer = $wanted* ]] || fail "wanted $wanted, and got: $answer"
done
