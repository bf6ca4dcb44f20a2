#!/bin/bash
# Images stay under `retain`, so `verify` must read their bodies as it does old files'. Once the horizon has passed the version at which
# an image was added, `verify` says ok though the image is damaged on every replica.
# Breaks: O11 (checks every replica's rows and bodies, and works with a horizon), O9 (images stay).
# Cause (read): gateway/imagestore.go, PutImagePart, stores a part as the output of a run. Outputs are read only with their receipts, and
#   gateway/verify (storeapi.Audited) leaves out the receipts before the base.
# Repeats: 3 of 3. CONTROL=1 leaves out `retain`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
make_image tools.tar first
must by image add tools tools.tar
[ -n "${CONTROL:-}" ] || must by retain 3
for _ in $(seq 10); do must by counter add commits 1; done
for _ in $(seq 60); do
	[ -n "${CONTROL:-}" ] || by verify 2>&1 | grep -q "is not kept" && break
	sleep 1
done

segments=$(find cluster/data/store-*/store/bodies -type f -size +200k)
[ "$(wc -w <<<"$segments")" = 3 ] || exit 2
for segment in $segments; do printf damaged-bytes | dd of="$segment" bs=1 seek=100000 conv=notrunc status=none; done

by verify || exit 0
timeout 30 "$BY" run --image tools --timeout 10s -- /bin/sh -c true && exit 2
fail "verify said ok, but no replica has the image whole, and no run can use it"
