#!/usr/bin/env bash
# A required check binds runs that have already started, and always gets the tenant's image. The operator gives a tenant a new image and a
# required check in one command. A run that began earlier takes on the check, but runs it in the former image, where it passes.
# So a change lands that fails the tenant's check in the tenant's image, under a pair of settings that the tenant never had.
# Breaks: W17, docs/images.md: "The tenant's required check ... always get the tenant's image"; X10; S15.
# Cause (read): internal/worker/lifecycle/session.go `checks` reads currentTenant(), but check.go `image` and agent.go `runCommand` use
# Run.tenant, which is from the run's acceptance. So are a check's secrets, --rootfs, allowed hosts and limits.
# Repeats: 3 of 3. CONTROL=1 opens the branch after the change of settings.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
must python3 "$LIB/make_image.py" lenient $'/bin/lint=#!/bin/sh\necho old lint\n'
must python3 "$LIB/make_image.py" strict $'/bin/lint=#!/bin/sh\necho new lint; [ ! -e bad ]\n'
up
must by image add lenient lenient
must by image add strict strict
tenant red --image lenient
tighten() { must by tenant set red --image strict --required-check lint; }
[ -z "${CONTROL:-}" ] || tighten
id=$(as red by branch open) || exit 2
must as red by branch exec "$id" -- sh -c 'echo x > bad'
tighten
# A new run shows that the worker has the new settings.
as red by run --id fresh -- sh -c 'echo x > bad'
[ "$(by receipt fresh --json | jq -r .reason)" = check_failed ] || exit 2
as red by branch commit "$id"
by logs "$id"
! by cat bad >/dev/null 2>&1 || fail "the change that the required check refuses has landed"
