# Sourced after lib.sh by the cases about the archive.
URL=file://$T/archive ARCHIVER='' S3=''
trap 'kill -9 $(running $ARCHIVER $S3) 2>/dev/null; clean' EXIT
start_archiver() { "$BY" archive "$URL" "$@" >>"$T/archiver.log" 2>&1 & ARCHIVER=$!; }
kill_archiver() { [ -n "$(running "$ARCHIVER")" ] || fail "the archiver has ended: $(cat "$T/archiver.log")"; kill -9 "$ARCHIVER"; wait "$ARCHIVER" 2>/dev/null; }
head_version() { by status --json | jq -r '.head // 0'; }
has_confirmed() { [ "$(by status --json | jq ".archives[0].confirmed // -1 | tonumber >= $1")" = true ]; }
# archived makes a commit and waits until the archive has it, and so all that came before.
archived() {
	must by counter add archived 1
	within 90 has_confirmed "$(head_version)" || fail "the archive does not catch up: $(cat "$T/archiver.log")"
}
# lose_everything destroys the cluster, and names a folder for the next.
lose_everything() {
	kill_archiver
	must by down
	chmod -R u+w "$BRANCHYARD_DIR"; rm -rf "$BRANCHYARD_DIR"
	export BRANCHYARD_DIR=$T/cluster-restored
}
# start_s3 runs SeaweedFS on a loopback address of its own, and sets URL to a bucket in it.
start_s3() {
	local host=127.$((RANDOM % 100 + 150)).$((RANDOM % 250)).$((RANDOM % 250 + 1)) part ports=() port=$((RANDOM % 9000 + 1100))
	export AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
	for part in master volume filer s3; do ports+=("-$part.port=$((++port))" "-$part.port.grpc=$((port + 10))"); done
	mkdir "$T/s3"
	"$SRC/tools/managers/seaweedfs/bin/weed" server -dir="$T/s3" -ip="$host" -ip.bind="$host" "${ports[@]}" -s3 -s3.port.iceberg=0 -master.telemetry=false -master.raftHashicorp -master.raftBootstrap \
		-master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=10MiB -filer.localSocket="$T/filer.sock" -s3.localSocket="$T/s3.sock" >"$T/s3.log" 2>&1 &
	S3=$!
	await 120 curl -sf --noproxy '*' -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "http://$host:$port/archives"
	URL="s3://archives/main?endpoint=http://$host:$port"
}
