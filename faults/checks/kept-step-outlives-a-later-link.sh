#!/bin/bash
# As checks/kept-step-outlives-a-linked-tool, but the second name is made (cp -al) after the first run, and the tool is then overwritten by it.
# Runs see the new tool, but checks go on with the old, and a change that the new one refuses lands. 0.6 does the same.
# Breaks: docs/checks.md#set-up, "any change to the machine's programs or the tenant's --rootfs" starts afresh.
# Cause: read. checksetup/roots.go watches only files that had several names at the walk, and link(2) tells no folder of the old name.
# Repeats: 3 of 3. CONTROL=1 leaves out the run before the upgrade.
. "$(dirname "$0")/../lib.sh"
up
chmod 755 "$T"; mkdir -p root/bin root/usr/tool installed
for program in sh cp; do cp -L "/bin/$program" root/bin/ && ldd "/bin/$program" | grep -o '/[^ ]*' | xargs -r cp -L --parents -t root || exit 2; done
echo true >root/usr/tool/lint
must by tenant set t --rootfs "$T/root" --check-setup 'cp /usr/tool/lint /cache' --required-check 'sh /cache/lint'
[ -n "${CONTROL:-}" ] || must by run --tenant t -- sh -c 'echo 1 >notes'
ln root/usr/tool/lint installed/lint; echo 'test ! -e outdated' >installed/lint
must by run --tenant t --dry-run -- sh -c ': >outdated; ! sh /usr/tool/lint'
! by run --tenant t -- sh -c ': >outdated' || fail "a change that the installed tool refuses has landed"
