#!/bin/bash
# The tenant's root has hard links to installed tools (cp -al), and the step copies one into /cache. The operator overwrites it by its other name.
# Runs see the new tool, but checks go on with the old, and a change that the new one refuses lands. 0.6 does the same.
# Breaks: docs/checks.md#set-up, "any change to the machine's programs or the tenant's --rootfs" starts afresh.
# Cause: read. checksetup/roots.go: a folder's inotify watch does not hear of a write by a name outside it.
# Repeats: 3 of 3. CONTROL=1 leaves out the run before the upgrade.
. "$(dirname "$0")/../lib.sh"
up
chmod 755 "$T"; mkdir -p root/bin root/usr/tool installed
for program in sh cp; do cp -L "/bin/$program" root/bin/ && ldd "/bin/$program" | grep -o '/[^ ]*' | xargs -r cp -L --parents -t root || exit 2; done
echo true >installed/lint; ln installed/lint root/usr/tool/lint
must by tenant set t --rootfs "$T/root" --check-setup 'cp /usr/tool/lint /cache' --required-check 'sh /cache/lint'
[ -n "${CONTROL:-}" ] || must by run --tenant t -- sh -c 'echo 1 >notes'
echo 'test ! -e outdated' >installed/lint
must by run --tenant t --dry-run -- sh -c ': >outdated; ! sh /usr/tool/lint'
! by run --tenant t -- sh -c ': >outdated' || fail "a change that the installed tool refuses has landed"
