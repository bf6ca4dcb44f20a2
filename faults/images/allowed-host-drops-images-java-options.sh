#!/bin/bash
# An image's JAVA_TOOL_OPTIONS (encoding, trust store, time zone) should reach its runs. Once the tenant is allowed any host, they are silently replaced by the proxy's.
# Breaks: docs/images.md, "The image's variables apply", whose list of exceptions lacks this one.
# Cause (read): internal/worker/sandbox/environment.go, environment: proxyEnvironment follows the image's and replaces it. NO_PROXY goes the same way.
# Repeats: 3 of 3. CONTROL=1 leaves out the allowed host, which is never called.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; pack_image image.tar '["JAVA_TOOL_OPTIONS=-Dfile.encoding=ISO-8859-1"]' base.tar
must by image add tools ./image.tar; must by tenant set red --image tools
[ -n "${CONTROL:-}" ] || must by tenant set red --allow-host api.example.com
must by run --tenant red -- /bin/sh -c 'echo "$JAVA_TOOL_OPTIONS" > options'
by cat options | grep -q file.encoding=ISO-8859-1 || fail "the image's options are gone: $(by cat options)"
