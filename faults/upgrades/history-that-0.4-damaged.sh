#!/usr/bin/env bash
# Release 0.4 could store a manifest whose pack is gone. After the upgrade, git and backups work, and an import mends the history.
. "$(dirname "$0")/../lib.sh"
new=$BY BY=$BY_04
up
must git init repo; echo one >repo/list; commit repo one; must by import repo
printf '[[merge]]\npath = "list"\nrule = "lines"\ncheck = "test -e tool"\n' >policy.toml; must by policy set policy.toml
echo two >>repo/list; commit repo two
by import repo --id two && exit 2
land 'touch tool'
must by import repo --rev HEAD^ --no-history; must by apply two
by backup broken && exit 2
must by down; BY=$new; up
by run --dry-run -- git log -p || fail "git fails in runs"
by backup saved || fail "backup fails"
echo new >repo/file; GIT_AUTHOR_NAME=Ann commit repo three; must by import repo
by run --dry-run -- sh -ec 'git log -p >/dev/null; git blame file' | grep -q Ann || fail "an import did not mend the history"
