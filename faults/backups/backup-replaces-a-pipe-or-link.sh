#!/bin/bash
# `backup` to a named pipe (or /dev/stdout, to upload it) must write there or fail. It says "saved", exits 0, and replaces the
# pipe with a plain file, so the uploader gets nothing.
# CASE=link: FILE is a symbolic link to the off-machine copy. The link is replaced, and that copy silently stays old.
# Breaks: docs/operations.md, "Backups"; `backup --help`, "Save one consistent snapshot to a file".
# CONTROL=1 names the plain file itself.
# Other cases: link
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >a'
mkdir remote
name=latest
if [ -n "${CONTROL:-}" ]; then
	name=remote/saved
elif [ "${CASE:-}" = link ]; then
	: >remote/saved
	ln -s remote/saved latest
else
	mkfifo latest
fi
if ! timeout 30 "$BY" backup $name 2>refusal; then
	[ -p $name ] && grep 'not a regular file' refusal && exit 0
	fail "backup failed: $(cat refusal)"
fi
[ -s remote/saved ] || fail "backup exited 0, nothing arrived, and the name is now a $(stat -c %F latest)"
echo ok
