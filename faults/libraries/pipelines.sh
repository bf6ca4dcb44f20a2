# shellcheck shell=bash
# Sourced by the cases that drive pipeline.go.

# start_pipeline TOKEN opens a pipeline, which ends with this shell.
start_pipeline() {
	must go build -C "$SRC" -o "$T/pipeline" "$HERE/pipeline.go"
	coproc PIPELINE { BRANCHYARD_TOKEN=$1 exec "$T/pipeline"; }
	# shellcheck disable=SC2034 # lib.sh ends it
	MOCK=$!
}

# send ID runs an id, and sets $answer.
send() {
	echo "$1" >&"${PIPELINE[1]}"
	read -r -t 40 answer <&"${PIPELINE[0]}" || answer="no answer in 40 s"
	echo "$1: $answer"
}
