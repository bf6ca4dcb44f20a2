#!/usr/bin/env bash
# A catalog has `kotlin`. One change adds `kotlin-coroutines` and `kotlin-io`, which makes `kotlin` a group. Another adds something
# else, and may have begun to use libs.versions.kotlin.get(). They must conflict, as they do if only one alias is added. They merge.
# Breaks: M8, as in gradle-aliases-break-each-other.sh, which shows the harm with Gradle itself.
# Cause (read): merge/format/catalog.go, describeGroups, marks an alias only if it is its group's sole member.
# Repeats: 2 of 2. CONTROL=1 adds one alias.
. "$(dirname "$0")/../lib.sh"
printf '[versions]\nkotlin = "2.0.0"\n' | tee base ours >theirs
echo 'kotlin-coroutines = "1.8.0"' >>ours
[ -n "${CONTROL:-}" ] || echo 'kotlin-io = "0.5.0"' >>ours
echo 'okio = "3.9.0"' >>theirs
by merge-file --as gradle/libs.versions.toml base ours theirs
[ $? = 1 ] || fail "the changes do not conflict"
