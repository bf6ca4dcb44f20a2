#!/bin/bash
# A lock that one tenant's run takes on a read-only file must not be felt by another tenant's. Sandboxes share the inodes of
# images (and of /usr), so a tool that keeps to one instance with `flock "$0"` fails or waits in every other sandbox of the worker.
# Two tenants can also pass each other data that way, so one with no allowed host can use another's.
# Breaks: X1 and X4; docs/security.md, "an agent affects the world in three ways only"; docs/images.md, "How it differs from
#   `docker run`" does not have it.
# Cause (read): internal/worker/sandbox/confine/root.go, `expose`, binds the same inodes into every sandbox, and locks belong to inodes.
# CONTROL=1 has red take no lock.
. "$(dirname "$0")/../lib.sh"
mkdir -p root/bin
for name in sh flock sleep; do
	program=$(type -P $name)
	cp -L "$program" root/bin/
	ldd "$program" | grep -o '/[^ ]*' | xargs -r cp -L --parents -t root
done
echo tool >root/tool
tar -C root -cf layer.tar .
printf '{"os": "linux", "config": {}, "rootfs": {"type": "layers", "diff_ids": ["sha256:%s"]}}' "$(sha256sum <layer.tar | cut -c1-64)" >config.json
echo '[{"Config": "config.json", "RepoTags": ["tools:1"], "Layers": ["layer.tar"]}]' >manifest.json
tar -cf image.tar manifest.json config.json layer.tar
up
must by image add tools image.tar
must by tenant set red --image tools
must by tenant set blue --image tools
lock='flock 9'; [ -z "${CONTROL:-}" ] || lock=true
must by run --tenant red --id holder --detach -- sh -ec "exec 9</tool; $lock; echo held; sleep 50"
for _ in $(seq 100); do by logs holder 2>/dev/null | grep -q held && break; sleep 0.1; done
by logs holder | grep -q held || exit 2
by run --tenant blue -- sh -ec 'exec 9</tool; flock -n 9' || fail "blue's run met a lock of red's"
echo ok
